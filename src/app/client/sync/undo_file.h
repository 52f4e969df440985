// Keeps the texts that a sync overwrites, as a manifest that puts them back. No plan reads it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "app/client/sync/holdings.h"

namespace mosaic::app::client::sync {

struct UndoRow {
  std::filesystem::path file;
  // Only if a manifest gave it.
  std::string name;
  ImageId image;
  Texts texts;
  // A manifest would give these texts to all the file's pages. So the file stands in a column that is not read.
  bool is_for_one_page = false;
};

// The file is on the disk when this returns, and its path on standard error. Throws std::runtime_error.
void save_undo_file(const std::vector<UndoRow>& rows);
// By the folder in which it lies.
bool is_undo_file(const std::filesystem::path& manifest);

}  // namespace mosaic::app::client::sync
