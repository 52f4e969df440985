// Files from the web and from standard input.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace mosaic::app::client {

// With http or https.
bool is_url(std::string_view text);
// What may be published of it. A password goes, and a query, which may be a signature, becomes its hash.
std::string without_secrets(std::string_view url);
// Of a name that has such a URL. Any other stays whole.
std::string_view without_hidden_query(std::string_view name);

struct Link {
  std::string url;
  // The user gave it, or only hosts of the user's own network have led to it. No other link may lead into that network.
  bool is_trusted = true;
  // Except to these.
  std::span<const std::string> allowed_hosts{};
  // The user's URL that has led here. Its password goes to the same scheme, host and port.
  std::string_view start{};
  // And to loopback, until it has left that.
  bool may_reach_loopback = false;
};

// By which a server's file is known again. It holds only at the address that sent the file.
struct Edition {
  // A hash, since the URL may have secrets.
  uint64_t address = 0;
  // As in WebAnswer. Neither has a line break.
  std::string tag;
  std::string stamp;
};

// A file that is deleted at the end, unless it has been moved. The calls that fill it throw Rejected.
class Download {
 public:
  explicit Download(const std::filesystem::path& folder = std::filesystem::temp_directory_path(),
                    size_t most_bytes = size_t{1} << 30);
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;
  ~Download();

  // False, and there is no file, if the link still leads to the `known` edition. Any number of threads may fetch.
  bool fetch(Link link, const Edition& known = {});
  void read_standard_input();

  std::filesystem::path file() const { return folder_ / "body"; }
  const Edition& edition() const { return edition_; }
  // For the links in the fetched file.
  bool is_trusted() const { return is_trusted_; }

 private:
  std::filesystem::path folder_;
  size_t most_bytes_;
  Edition edition_;
  bool is_trusted_ = false;
};

}  // namespace mosaic::app::client
