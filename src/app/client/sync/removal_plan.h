// What `mosaic remove FOLDER` does beyond removing the pictures that its files hold, as a pure function.
#pragma once

#include <span>

#include "app/client/sync/holdings.h"
#include "app/client/sync/likeness.h"

namespace mosaic::app::client::sync {

struct RemovedFile {
  // Its path below the folder.
  std::string name;
  Place place{};
  // The names that its pictures had until now.
  std::set<std::string> listed_as;
  // All the ids of its pages. None if it was not read, or is no file of a folder.
  std::set<ImageId> images;
};

// The listings of other images that bear on one file.
struct Remains {
  // They have its path, its name and its look, and a sync has seen it follow them. They go with it.
  std::set<Key> earlier_scans;
  // They may be its earlier scans, or other pictures. They stay, and the file fails.
  std::set<Key> doubtful;
  // Unlike pictures of the same name from elsewhere.
  std::set<Key> namesakes;
};

// One for each file. REQUIRES: the holdings show the files' own pictures as removed.
std::vector<Remains> plan_removal(std::span<const RemovedFile> files, const Holdings& holdings, Likeness& likeness);

}  // namespace mosaic::app::client::sync
