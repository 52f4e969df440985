#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace mosaic::real {

// The files of a folder that a peer relies on. One that somebody else deletes stays readable and writable for as long
// as it is open, and would be missed only at the next start. Any thread may call.
class KeptFiles {
 public:
  // `file` is open under that name.
  void add(const std::string& name, int file);
  // Call it before the name is removed or given to another file.
  void forget(const std::string& name);

  // Whether somebody else has deleted or replaced this open file.
  bool is_deleted(const std::string& name, int file) const;
  // The name of a file that somebody else has deleted from the open folder.
  std::optional<std::string> find_deleted(int folder) const;

 private:
  struct Kept {
    ino_t inode = 0;
    // Tells it from a later file with the same name and inode.
    uint64_t serial = 0;

    bool operator==(const Kept&) const = default;
  };

  std::optional<Kept> find(const std::string& name) const;

  mutable std::mutex mutex_;
  std::map<std::string, Kept> files_;
  uint64_t added_ = 0;
};

}  // namespace mosaic::real
