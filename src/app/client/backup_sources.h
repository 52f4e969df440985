// What `mosaic restore` reads: the file of a backup, or a copy of a peer's data folder. Neither is ever changed.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "search/records/absorb_item.h"

namespace mosaic::app::client {

class BackupSource {
 public:
  // Throws std::runtime_error, with a message for the user, if it is neither or cannot be read.
  static std::unique_ptr<BackupSource> open(const std::filesystem::path& path);

  virtual ~BackupSource() = default;
  // The next item that is whole, beginning with those that name blocks. Nothing after the last.
  virtual std::optional<search::CopiedItem> next() = 0;
  // From 0 to 1.
  virtual double progress() const = 0;
  // Why items are missing, as the rest of a sentence that begins with the path. Ask after the last item.
  virtual std::optional<std::string> flaw() const = 0;
};

// The archives of a data folder, whose records its peer had yet to hand in. None if it is no folder.
std::vector<std::filesystem::path> set_aside_in(const std::filesystem::path& path);

// It need not be whole, and may even be empty. But it must begin as one: a tar file may have a backup within it.
bool is_backup_file(const std::filesystem::path& path);

}  // namespace mosaic::app::client
