// Files from the web and from standard input. The `curl` program does the fetching, so that no peer links its library.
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

struct Link {
  std::string url;
  // The user gave it, or only hosts of the user's own network have led to it. No other link may lead into that network.
  bool is_trusted = true;
  // Except to these.
  std::span<const std::string> allowed_hosts{};
};

// A file that is deleted at the end, unless it has been moved. The calls that fill it throw Rejected.
class Download {
 public:
  explicit Download(const std::filesystem::path& folder = std::filesystem::temp_directory_path());
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;
  ~Download();

  // False, and there is no file, if the server says that nothing has changed since `conditions` were taken.
  bool fetch(Link link, std::string_view conditions = "");
  void read_standard_input();

  std::filesystem::path file() const { return folder_ / "body"; }
  // Header lines that ask for a newer file than the fetched one. Empty if its server cannot tell.
  std::string conditions() const;
  // For the links in the fetched file.
  bool is_trusted() const { return is_trusted_; }

 private:
  // Returns the URL to which it redirects, if any.
  std::string request(const Link& link, std::string_view conditions);

  std::filesystem::path folder_;
  bool is_trusted_ = false;
};

}  // namespace mosaic::app::client
