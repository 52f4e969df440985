#include "app/client/draft.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <climits>
#include <fstream>
#include <random>
#include <system_error>

#include "runtime/real/folders.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

void require_written(bool has_worked, const fs::path& file) {
  if (!has_worked) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + file.string());
  }
}

bool is_in_read_only_folder(const fs::path& file) {
  return access(fs::canonical(file).parent_path().c_str(), W_OK) != 0;
}

fs::path name_for_draft_of(const fs::path& file) {
  const std::string suffix = fmt::format(".unfinished-{:08x}", std::random_device()());
  return file.parent_path() / (file.filename().string().substr(0, NAME_MAX - suffix.size()) + suffix);
}

// The only way for a user to give a nameless file a name.
constexpr const char* kOwnDescriptors = "/proc/self/fd";

}  // namespace

Draft::Draft(fs::path file, mode_t mode) : file_(std::move(file)), name_(name_for_draft_of(file_)) {
  int descriptor = access(kOwnDescriptors, X_OK) == 0
                       ? open(file_.parent_path().c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, mode)
                       : -1;
  if (descriptor < 0) {
    is_nameless_ = false;
    descriptor = open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  }
  stream_.reset(descriptor < 0 ? nullptr : fdopen(descriptor, "w"));
  require_written(stream_ != nullptr, file_);
}

Draft::~Draft() { unlink(name_.c_str()); }

void Draft::append(std::string_view bytes) {
  require_written(std::fwrite(bytes.data(), 1, bytes.size(), stream_.get()) == bytes.size(), file_);
}

void Draft::share_as(const struct stat& other) {
  const int descriptor = fileno(stream_.get());
  const bool has_its_group =
      fchown(descriptor, other.st_uid, other.st_gid) == 0 || fchown(descriptor, geteuid(), other.st_gid) == 0;
  // Some file systems have no permissions to set.
  fchmod(descriptor, other.st_mode & (has_its_group ? ACCESSPERMS : ACCESSPERMS & ~S_IRWXG));
}

void Draft::finish() {
  const int descriptor = fileno(stream_.get());
  require_written(std::fflush(stream_.get()) == 0 && fsync(descriptor) == 0, file_);
  if (is_nameless_) {
    const std::string link = fmt::format("{}/{}", kOwnDescriptors, descriptor);
    // Some file systems make a file durable only once it has a name.
    require_written(
        linkat(AT_FDCWD, link.c_str(), AT_FDCWD, name_.c_str(), AT_SYMLINK_FOLLOW) == 0 && fsync(descriptor) == 0,
        file_);
  }
  require_written(std::rename(name_.c_str(), file_.c_str()) == 0, file_);
  real::sync_folder(file_.parent_path());
}

bool names_an_open_file(const fs::path& path) {
  const fs::path folder = path.parent_path();
  return fs::is_symlink(path) && (folder == "/dev" || folder == "/dev/fd" || folder.native().starts_with("/proc/"));
}

void require_no_dash(const fs::path& path) {
  if (path == "-") {
    throw std::runtime_error(
        "this cannot go to standard output; give a file's name, or ./- for a file that is named so");
  }
}

void write_file(const fs::path& path, std::string_view bytes) {
  require_no_dash(path);
  struct stat former{};
  const bool exists = stat(path.c_str(), &former) == 0;
  if (exists ? !S_ISREG(former.st_mode) || names_an_open_file(path) || is_in_read_only_folder(path)
             : fs::is_symlink(path)) {
    write_in_place(path, bytes);
    return;
  }
  require_written(!exists || access(path.c_str(), W_OK) == 0, path);
  Draft draft(fs::weakly_canonical(fs::absolute(path)), exists ? S_IRUSR | S_IWUSR : DEFFILEMODE);
  if (exists) {
    draft.share_as(former);
  }
  draft.append(bytes);
  draft.finish();
}

void write_in_place(const fs::path& path, std::string_view bytes) {
  std::ofstream file(path, std::ios::binary);
  file << bytes;
  file.close();
  require_written(file.good(), path);
}

}  // namespace mosaic::app::client
