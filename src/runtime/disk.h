#pragma once

#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/future.h"

namespace mosaic {

// A file that only grows. A crash may keep any part of what was appended since the last sync. Once it could not be
// created or written, as on a full disk, it takes nothing more and its syncs fail.
class AppendFile {
 public:
  virtual ~AppendFile() = default;
  // Waits for the disk, so it is for workers. False on failure; some of the bytes may have been written.
  // A worker may append, and destroy the file, while nothing else uses it.
  [[nodiscard]] virtual bool append(std::string_view bytes) = 0;
  // For the peer's thread. Only a later `append` or `sync` tells of a failure. After a sync, it may add zeros ahead.
  virtual void append_soon(std::string bytes) = 0;
  // From now on `append_soon` always leaves a zero ahead on a real disk, so that a copy which is cut short shows.
  virtual void keep_a_zero_ahead() {}
  // True once the file's name and all bytes appended before the call are durable.
  virtual Future<bool> sync() = 0;
  // Counts all that it was given, written or not.
  virtual uint64_t size() const = 0;
};

// A file's bytes as of when it was mapped. They stay readable, from any thread, after the file is removed.
// A part that the disk has lost reads as zeros.
class MappedFile {
 public:
  virtual ~MappedFile() = default;
  virtual std::string_view bytes() const = 0;
  // From now on, touching a byte that is not cached reads one page from the disk, and not megabytes around it.
  virtual void expect_scattered_reads() const = 0;
  // From now on, a part that the disk has lost ends the process. For readers that check no checksum.
  virtual void expect_unchecked_reads() const = 0;
  // Starts to read what is not cached of `part`, which lies within `bytes`.
  virtual void read_ahead(std::string_view part) const = 0;
  // Whether touching this one of `bytes` would not wait for the disk, just now.
  virtual bool is_cached(const char* byte) const = 0;
};

// A file or the folder exists, but could not be read just now. That says nothing of its contents, so whoever catches
// this must not remove or replace it. Left alone, it ends a peer's start with its message.
class UnreadableFile : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One peer's flat data folder. What it returns may be damaged, out of date or missing.
// `create`, `remove` and `append_soon` hold the caller up only briefly, once the disk is megabytes or seconds behind.
class Disk {
 public:
  virtual ~Disk() = default;
  // Sorted names. Throws UnreadableFile.
  virtual std::vector<std::string> list() = 0;
  // Replaces any file of that name.
  virtual std::unique_ptr<AppendFile> create(const std::string& name) = 0;
  // Null only if there is no such file. Throws UnreadableFile.
  virtual std::shared_ptr<const MappedFile> map(const std::string& name) = 0;
  // For a reader that can do without the file, and changes nothing if it gets null.
  std::shared_ptr<const MappedFile> map_if_readable(const std::string& name) {
    try {
      return map(name);
    } catch (const UnreadableFile&) {
      return nullptr;
    }
  }
  // Writes a whole private file off the peer's thread. True once durable; a power cut leaves the old or the new file.
  virtual Future<bool> replace(const std::string& name, std::string contents) = 0;
  // A crash may bring the file back.
  virtual void remove(const std::string& name) = 0;
  virtual uint64_t free_bytes() = 0;
  // Changes have waited for too long, or too many do. While this holds, the peer must take in no more work from others.
  virtual bool has_stalled() const = 0;
};

}  // namespace mosaic
