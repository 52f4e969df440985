// Saving a file whole or not at all. Failures throw std::system_error.
#pragma once

#include <sys/stat.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string_view>

namespace mosaic::app::client {

// A file beside the one that it is to become. It is deleted unless it gets that far, and where the file system
// allows, it has no name until then, so that a killed command leaves nothing.
class Draft {
 public:
  // It has no permission that `mode` lacks. REQUIRES: `file` is absolute.
  explicit Draft(std::filesystem::path file, mode_t mode = S_IRUSR | S_IWUSR);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft();

  void append(std::string_view bytes);
  // Takes over the owner, the group and the permissions, as far as this user may.
  void share_as(const struct stat& other);
  // Durable on return.
  void finish();

 private:
  std::filesystem::path file_;
  std::string name_;
  bool is_nameless_ = true;
  std::unique_ptr<FILE, int (*)(FILE*)> stream_{nullptr, std::fclose};
};

// Such as /dev/stdout. Whoever has opened it would not see another file that takes its name.
bool names_an_open_file(const std::filesystem::path& path);
// Throws std::runtime_error for "-", by which the user means standard output.
void require_no_dash(const std::filesystem::path& path);
// Through a draft, unless it is a pipe, a device, one of the command's own outputs, or in a read-only folder.
// Follows links.
void write_file(const std::filesystem::path& path, std::string_view bytes);
// A failure or a power cut may leave any part of the bytes.
void write_in_place(const std::filesystem::path& path, std::string_view bytes);

}  // namespace mosaic::app::client
