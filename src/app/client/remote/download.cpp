#include "app/client/remote/download.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "app/client/output.h"
#include "app/client/remote/destination.h"
#include "app/http/text.h"
#include "app/peer/secret_files.h"
#include "app/shell_word.h"
#include "runtime/hash.h"

namespace mosaic::app::client {
namespace {

constexpr std::string_view kHiddenQuery = "?hidden-query-";
constexpr size_t kMaxBytes = size_t{1} << 30;
constexpr size_t kMostRedirects = 20;

// Spreadsheets hold addresses as a browser shows them.
std::string escaped(std::string_view url) {
  std::string text;
  for (const char& byte : url) {
    const bool is_plain = static_cast<unsigned char>(byte) > ' ' && static_cast<unsigned char>(byte) < 0x7f;
    text += is_plain ? std::string(1, byte) : percent_encode({&byte, 1});
  }
  return text;
}

bool run(std::vector<std::string> command, const std::filesystem::path& output) {
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (std::string& word : command) {
    words.push_back(word.data());
  }
  words.push_back(nullptr);
  pid_t child = 0;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  const int error = posix_spawnp(&child, words.front(), &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start " + command.front());
  }
  int status = -1;
  waitpid(child, &status, 0);
  return status == 0;
}

// A proxy and each retry have one too.
std::string last_head(const std::filesystem::path& file) {
  const std::string heads = "\n" + read_trimmed(file).value_or("");
  return heads.substr(heads.rfind("\nHTTP/") + 1);
}

}  // namespace

bool is_url(std::string_view text) {
  const std::string start = lower_case(text.substr(0, 8));
  return start.starts_with("http://") || start == "https://";
}

std::string without_secrets(std::string_view url) {
  url = take_until(url, "#");
  const std::string_view scheme = take_until(url, "://");
  std::string_view place = take_until(url, "?");
  place.remove_prefix(place.substr(0, place.find('/')).rfind('@') + 1);
  return fmt::format("{}://{}{}", scheme, place,
                     url.empty() ? "" : fmt::format("{}{:016x}", kHiddenQuery, hash64(url)));
}

Download::Download(const std::filesystem::path& folder) {
  std::string name = folder / "mosaic-download-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), folder);
  }
  folder_ = name;
}

Download::~Download() {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

bool Download::fetch(Link link, std::string_view conditions) {
  if (link.url.find(kHiddenQuery) != std::string::npos) {
    throw Rejected("bad_request", "this is a listing's name, whose query is hidden; give the picture's whole URL");
  }
  for (size_t redirects = 0; !link.url.empty(); ++redirects) {
    if (redirects > kMostRedirects || !is_url(link.url)) {
      throw Rejected("not_found", "it cannot be fetched: its redirects lead to no http or https address");
    }
    link.url = request(link, conditions);
    link.is_trusted = is_trusted_;
  }
  const std::string head = last_head(folder_ / "heads");
  return head.substr(head.find(' ') + 1, 3) != "304";
}

std::string Download::request(const Link& link, std::string_view conditions) {
  const Destination to = Destination::of(escaped(link.url));
  if (!link.is_trusted && std::ranges::count(link.allowed_hosts, to.host, lower_case) == 0 &&
      (to.addresses.empty() || to.private_addresses > 0)) {
    throw Rejected(to.addresses.empty() ? "not_found" : "forbidden",
                   printable(fmt::format(
                       "a public host points to {}, which {}. To fetch from it, add --allow-host={}", to.host,
                       to.addresses.empty() ? "has no known address" : "is on your own network", shell_word(to.host))));
  }
  is_trusted_ = link.is_trusted && to.is_private();
  std::vector<std::string> command{"curl", "--silent", "--show-error", "--fail", "--no-location", "--globoff"};
  if (!to.addresses.empty()) {
    // Asked again, a name server might give other addresses.
    command.insert(command.end(), {"--resolve", fmt::format("*:{}:{}", to.port, fmt::join(to.addresses, ","))});
  }
  for (const auto& [option, value] :
       std::initializer_list<std::pair<const char*, std::string>>{{"--proto", "=http,https"},
                                                                  {"--max-filesize", std::to_string(kMaxBytes)},
                                                                  {"--max-time", "1800"},
                                                                  {"--connect-timeout", "30"},
                                                                  {"--speed-time", "60"},
                                                                  {"--retry", "2"},
                                                                  {"--output", file()},
                                                                  {"--dump-header", folder_ / "heads"},
                                                                  {"--stderr", folder_ / "errors"},
                                                                  {"--write-out", "%{redirect_url}"},
                                                                  {"--url", escaped(link.url)}}) {
    command.insert(command.end(), {option, value});
  }
  while (!conditions.empty()) {
    command.insert(command.end(), {"--header", std::string(take_until(conditions, "\n"))});
  }
  if (!run(std::move(command), folder_ / "redirect")) {
    const std::string errors = read_trimmed(folder_ / "errors").value_or("");
    throw Rejected("not_found", printable("it cannot be fetched: " + errors.substr(0, errors.find('\n'))));
  }
  return read_trimmed(folder_ / "redirect").value_or("");
}

void Download::read_standard_input() {
  std::ofstream output(file(), std::ios::binary);
  std::array<char, size_t{1} << 16> piece{};
  for (size_t total = 0; const size_t size = std::fread(piece.data(), 1, piece.size(), stdin);) {
    total += size;
    if (total > kMaxBytes) {
      throw Rejected("too_large", fmt::format("it is over the limit of {} GiB", kMaxBytes >> 30));
    }
    output.write(piece.data(), size);
  }
  if (!output.flush()) {
    throw std::runtime_error("cannot write " + file().string());
  }
}

std::string Download::conditions() const {
  const std::string head = last_head(folder_ / "heads");
  std::string lines;
  for (std::string_view rest = head; !rest.empty();) {
    std::string_view line = take_until(rest, "\r\n");
    if (const std::string name = lower_case(take_until(line, ":")); name == "etag" || name == "last-modified") {
      lines += fmt::format("{}: {}\n", name == "etag" ? "If-None-Match" : "If-Modified-Since", trimmed(line));
    }
  }
  return lines;
}

}  // namespace mosaic::app::client
