// What a holder answers to a read of a record.
#pragma once

#include "search/records/records.pb.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// It fits one message, however many listings the image has.
wire::RecordAnswer look_up_record(storage::DiskStore& store, dht::Key key, const wire::RecordQuestion& question);

}  // namespace mosaic::search
