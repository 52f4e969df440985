// The store's files in the data folder: their names, their common header, who still uses them, and the room they take.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/disk.h"
#include "storage/store_options.h"

namespace mosaic::storage {

inline constexpr uint32_t kStoreFormatVersion = 2;
inline constexpr size_t kFileHeaderBytes = 16;

// In 64ths of the limit: where the peer asks for no more, where it takes no more, and where it cannot even catch
// up with the other holders. Giving space back needs the rest.
inline constexpr uint64_t kRoomEndsAt = 48;
inline constexpr uint64_t kGrowthEndsAt = 56;
inline constexpr uint64_t kReserveEndsAt = 58;

enum class FileKind : uint8_t { log, postings, values, cells };
// Files of all kinds share one count, which starts at 1.
using FileNumber = uint32_t;

std::string file_header(uint32_t format_version);

// A finished file. It stays on the disk while anyone holds this. Postings and values may far exceed memory, so
// whoever reads more than a page of them asks the mapping to read ahead.
struct StoredFile {
  FileNumber number = 0;
  std::shared_ptr<const MappedFile> mapping;
  // What follows the header. Offsets in a file count from here.
  std::string_view body;
};

class StoreFiles {
 public:
  // Throws std::runtime_error if a file has a newer format, or cannot be read.
  StoreFiles(Disk& disk, const StoreOptions& options);

  // In order of number.
  std::vector<FileNumber> logs() const;
  // Null if the file is missing or lacks even its header. Throws UnreadableFile.
  std::shared_ptr<const StoredFile> open(FileNumber number, FileKind kind);

  FileNumber take_number() { return next_number_++; }
  // Keeps a number that is still mentioned somewhere from being given to a new file.
  void avoid_number(FileNumber number) { next_number_ = std::max(next_number_, number + 1); }
  // A file that has its header, counted as `expected_bytes` until it is opened.
  std::shared_ptr<AppendFile> create(FileNumber number, FileKind kind, uint64_t expected_bytes);
  void count_append(FileNumber number, uint64_t bytes);
  void remove(FileNumber number);
  // The files other than logs that nobody holds.
  std::vector<FileNumber> unused() const;
  // A value file that failed to be written is written again under its number, so it can come back into use.
  void remove_if_unused(std::span<const FileNumber> numbers);

  uint64_t used_bytes() const { return used_bytes_; }
  uint64_t bytes_written() const { return bytes_written_; }
  // What the files may take in all, by the options and by the disk's free space when `measure_disk` last ran.
  uint64_t limit_bytes() const { return limit_bytes_; }
  // One of the marks above, and what is left below it.
  uint64_t bytes_at(uint64_t mark) const { return limit_bytes_ / 64 * mark; }
  uint64_t bytes_below(uint64_t mark) const { return bytes_at(mark) - std::min(bytes_at(mark), used_bytes_); }
  void measure_disk();
  uint64_t free_bytes() const { return disk_.free_bytes(); }

 private:
  struct File {
    FileKind kind{};
    uint64_t bytes = 0;
    std::weak_ptr<AppendFile> writer;
    std::weak_ptr<const StoredFile> reader;

    bool unused() const { return kind != FileKind::log && writer.expired() && reader.expired(); }
  };

  void resize(File& file, uint64_t bytes);

  Disk& disk_;
  const StoreOptions& options_;
  std::map<FileNumber, File> files_;
  FileNumber next_number_ = 1;
  uint64_t used_bytes_ = 0;
  uint64_t bytes_written_ = 0;
  uint64_t limit_bytes_ = 0;
};

}  // namespace mosaic::storage
