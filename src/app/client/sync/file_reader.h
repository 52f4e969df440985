// Reads the pages of files, and remembers their ids for as long as `stat` shows no change. That only saves time: no
// result depends on it, and any number of commands may share it.
#pragma once

#include <fstream>
#include <mutex>
#include <unordered_map>

#include "app/client/input_files.h"

namespace mosaic::app::client::sync {

struct FileContents {
  struct Page {
    search::ImageId id;
    uint32_t number = 0;

    bool operator==(const Page&) const = default;
  };

  uint64_t fingerprint = 0;
  uint64_t bytes = 0;
  // None if they are not known.
  std::vector<Page> pages;
  // Some page is, as in vision::Paging.
  bool is_revised = false;
  std::optional<std::vector<FormerId>> former_ids;
};

// Thread-safe.
class FileReader {
 public:
  // A large cache takes longer to load than one file does to read.
  explicit FileReader(bool loads_cache);

  // What is known of the file without reading it.
  FileContents recall(const InputFile& file) const;
  // These two complete `contents`. They throw Rejected, also if the file is no longer what `contents` says.
  std::vector<vision::Features> read(const InputFile& file, ExtractorPool& extractors, FileContents& contents);
  void read_former_ids(const InputFile& file, ExtractorPool& extractors, FileContents& contents);

 private:
  void remember(const InputFile& file, const FileContents& contents);

  std::unordered_map<uint64_t, FileContents> known_;
  std::mutex mutex_;
  std::ofstream log_;
};

}  // namespace mosaic::app::client::sync
