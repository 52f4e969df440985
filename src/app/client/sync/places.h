// How notes tell which machine, folder and file a listing came from, without naming any.
#pragma once

#include <filesystem>

#include "app/client/sync/holdings.h"

namespace mosaic::app::client::sync {

// Absolute, and without links.
std::filesystem::path resolved(const std::filesystem::path& folder);
// The resolved folder, and the file's own name even if it is a link.
std::filesystem::path resolved_file(const std::filesystem::path& file);

// As a manifest in any folder can name it. A URL stays as it is.
std::filesystem::path from_anywhere(const std::filesystem::path& file);

Place place_of(const std::filesystem::path& file);
// Stands for a subfolder's path below its collection's folder.
uint64_t hash_of_subfolder(const std::filesystem::path& below);
// Those of all that a file lies in, and last that of the folder itself.
std::vector<uint64_t> subfolders_above(std::filesystem::path below);
// `naming` tells apart the ways in which one folder's files get their names. It is empty if they keep their paths.
Collection collection_of(const std::filesystem::path& resolved_folder, std::string_view naming);

}  // namespace mosaic::app::client::sync
