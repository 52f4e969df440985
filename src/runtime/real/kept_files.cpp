#include "runtime/real/kept_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

namespace mosaic::real {

void KeptFiles::add(const std::string& name, int file) {
  if (struct stat status{}; fstat(file, &status) == 0) {
    const std::lock_guard lock(mutex_);
    files_.insert_or_assign(name, Kept{status.st_ino, ++added_});
  }
}

void KeptFiles::forget(const std::string& name) {
  const std::lock_guard lock(mutex_);
  files_.erase(name);
}

bool KeptFiles::is_deleted(const std::string& name, int file) const {
  struct stat status{};
  if (fstat(file, &status) != 0 || status.st_nlink > 0) {
    return false;
  }
  const std::optional<Kept> kept = find(name);
  return kept && kept->inode == status.st_ino;
}

std::optional<std::string> KeptFiles::find_deleted(int folder) const {
  std::unique_lock lock(mutex_);
  const std::map<std::string, Kept> files = files_;
  lock.unlock();
  for (const auto& [name, kept] : files) {
    // The peer itself may have removed it since.
    if (struct stat status{}; fstatat(folder, name.c_str(), &status, 0) != 0 && errno == ENOENT && find(name) == kept) {
      return name;
    }
  }
  return std::nullopt;
}

std::optional<KeptFiles::Kept> KeptFiles::find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(name);
  return found != files_.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace mosaic::real
