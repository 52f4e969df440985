// Folders that outlast a power cut. These throw std::system_error.
#pragma once

#include <filesystem>

namespace mosaic::real {

// Makes the names in the folder durable.
void sync_folder(const std::filesystem::path& folder);
// The same for an open one, but it returns false and sets errno. A file system that has no such sync, as some shared
// ones whose server commits each name, passes.
bool sync_open_folder(int descriptor);

// Makes the name of the folder durable, unless it is a mount point or its parent is not ours to write to.
void sync_name_of(const std::filesystem::path& folder);

// Makes the folder, for its owner alone, and any that are missing above it. One that exists is left as it is.
void make_private_folder(const std::filesystem::path& folder);

}  // namespace mosaic::real
