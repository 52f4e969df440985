#include "app/client/remote/download.h"

#include <fmt/format.h>

#include <array>
#include <fstream>

#include "app/client/output.h"
#include "app/client/remote/pacing.h"
#include "app/http/text.h"
#include "app/shell_word.h"
#include "runtime/hash.h"

namespace mosaic::app::client {
namespace {

constexpr std::string_view kHiddenQuery = "?hidden-query-";
constexpr size_t kMostRedirects = 20;
constexpr long kNotModified = 304;

void require_permitted(const Link& link, const Destination& to) {
  if (!link.is_trusted && !link.may_reach_loopback && (to.addresses.empty() || to.private_addresses > 0) &&
      std::ranges::none_of(link.allowed_hosts, [&](const std::string& name) { return to.has_host(name); })) {
    throw Rejected(
        to.addresses.empty() ? "not_found" : "forbidden",
        printable(fmt::format(
            "a manifest or a public host points to {}, which {}. To fetch from it, add --allow-host={}", to.host,
            to.addresses.empty() ? "has no known address" : "is on your own network", shell_word(to.host))));
  }
}

// With that of `source`, if both have the same scheme, host and port.
std::string with_password(const std::string& url, std::string_view source) {
  std::string_view rest = source;
  const std::string_view scheme = take_until(rest, "://");
  const std::string_view authority = rest.substr(0, rest.find_first_of("/?#"));
  const std::string site = fmt::format("{}://{}/", scheme, authority.substr(authority.rfind('@') + 1));
  return url.starts_with(site) ? fmt::format("{}://{}/{}", scheme, authority, url.substr(site.size())) : url;
}

// 203 is a proxy's 200.
bool is_of_whole_file(const WebAnswer& answer) { return answer.status == 200 || answer.status == 203; }

// `If-Modified-Since` would take an older file for the same.
bool still_has_stamp(const Destination& to, const std::string& stamp, const Cookies& cookies) {
  const WebAnswer head = ask_in_turn(to, {.cookies = cookies});
  return is_of_whole_file(head) && head.stamp == stamp;
}

[[noreturn]] void reject_as_unfetched(const std::string& reason) {
  throw Rejected("not_found", printable("it cannot be fetched: " + reason));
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

std::string_view without_hidden_query(std::string_view name) { return name.substr(0, name.find(kHiddenQuery)); }

Download::Download(const std::filesystem::path& folder, size_t most_bytes) : most_bytes_(most_bytes) {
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

bool Download::fetch(Link link, const Edition& known) {
  if (link.url.find(kHiddenQuery) != std::string::npos) {
    throw Rejected("bad_request", "this is a listing's name, whose query is hidden; give the picture's whole URL");
  }
  Cookies cookies;
  for (size_t redirects = 0; redirects <= kMostRedirects && is_url(link.url); ++redirects) {
    const Destination to = Destination::of(with_password(link.url, link.start));
    link.may_reach_loopback &= to.is_loopback();
    require_permitted(link, to);
    is_trusted_ = link.is_trusted = link.is_trusted && to.is_on_own_network();
    const Edition here = known.address == hash64(to.url) ? known : Edition();
    if (here.tag.empty() && !here.stamp.empty() && still_has_stamp(to, here.stamp, cookies)) {
      return false;
    }
    const WebAnswer answer =
        ask_in_turn(to, {.file = file(), .most_bytes = most_bytes_, .unless_tag = here.tag, .cookies = cookies});
    if (answer.status == kNotModified && !here.tag.empty()) {
      return false;
    }
    if (is_of_whole_file(answer)) {
      edition_ = {.address = hash64(to.url), .tag = answer.tag, .stamp = answer.stamp};
      return true;
    }
    if (answer.location.empty()) {
      reject_as_unfetched(answer.status == 0 ? answer.error : fmt::format("the server answers {}", answer.status));
    }
    link.url = with_password(answer.location, to.url);
    cookies = answer.cookies;
  }
  reject_as_unfetched("its redirects lead to no http or https address");
}

void Download::read_standard_input() {
  std::ofstream output(file(), std::ios::binary);
  std::array<char, size_t{1} << 16> piece{};
  for (size_t total = 0; const size_t size = std::fread(piece.data(), 1, piece.size(), stdin);) {
    total += size;
    if (total > most_bytes_) {
      reject_as_longer_than(most_bytes_);
    }
    output.write(piece.data(), size);
  }
  if (!output.flush()) {
    throw std::runtime_error("cannot write " + file().string());
  }
}

}  // namespace mosaic::app::client
