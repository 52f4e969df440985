#include "runtime/real/folders.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace mosaic::real {
namespace {

namespace fs = std::filesystem;

void make_folder(const fs::path& folder, mode_t mode) {
  if (std::error_code unknown; fs::is_directory(folder, unknown)) {
    return;
  }
  make_folder(folder.parent_path(), ACCESSPERMS);
  // Another process may be making it too.
  const int error = mkdir(folder.c_str(), mode) == 0 ? 0 : errno;
  if (error != 0 && (error != EEXIST || !fs::is_directory(folder))) {
    throw std::system_error(error, std::generic_category(), "cannot create the folder " + folder.string());
  }
  sync_folder(folder.parent_path());
}

}  // namespace

bool sync_open_folder(int descriptor) { return fsync(descriptor) == 0 || errno == EINVAL; }

void sync_folder(const fs::path& folder) {
  const int descriptor = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const bool synced = descriptor >= 0 && sync_open_folder(descriptor);
  const int error = errno;
  close(descriptor);
  if (!synced) {
    throw std::system_error(error, std::generic_category(), "cannot sync the folder " + folder.string());
  }
}

void sync_name_of(const fs::path& folder) {
  struct stat own{};
  struct stat parent{};
  const fs::path above = folder / "..";
  // Whoever may not write to the parent has not made the name, and the parent of a mount point may have no sync at all.
  if (stat(folder.c_str(), &own) == 0 && stat(above.c_str(), &parent) == 0 && own.st_dev == parent.st_dev &&
      access(above.c_str(), R_OK | W_OK) == 0) {
    sync_folder(above);
  }
}

void make_private_folder(const fs::path& folder) {
  // The parent of "a/b/" is "a/b", which has no slash at its end.
  make_folder((fs::absolute(folder) / "").parent_path(), S_IRWXU);
}

}  // namespace mosaic::real
