#pragma once

#include "search/image_id.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// A holder's copy of a record, as writes that the first holder's guard can take. They keep their versions.
struct RecordEntries {
  dht::Batch current;
  // Deletes the listings that the fence has ended.
  dht::Batch dead_text;

  static RecordEntries read(storage::DiskStore& store, ImageId id);
};

}  // namespace mosaic::search
