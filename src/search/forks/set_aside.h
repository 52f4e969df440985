// The files in which a copy that the network cannot use waits to be handed in. docs/formats/hand-in.md describes them.
#pragma once

#include <optional>
#include <string>

#include "storage/disk_store.h"

namespace mosaic::search {

struct SetAsideFile {
  enum class Kind : uint8_t { records, traces };

  Kind kind = Kind::records;
  dht::Range range;
  // Random, since a range can be set aside again while an earlier file of it still waits.
  uint64_t number = 0;

  std::string name() const;
  static std::optional<SetAsideFile> named(const std::string& name);
  auto operator<=>(const SetAsideFile&) const = default;
};

// The range, or a part of it that has data. A copy is set aside and deleted piece by piece, which bounds the memory and
// the further room that it takes.
dht::Range next_piece_of(const storage::DiskStore& store, dht::Range range);

// Durable on return. `lineage` is the digest of the store's. Nothing if the disk failed or is full.
Task<std::optional<SetAsideFile>> set_aside(Runtime* runtime, storage::DiskStore* store, SetAsideFile::Kind kind,
                                            dht::Range piece, uint32_t lineage);

// Nothing if the file is damaged.
std::optional<dht::Batch> read_traces(std::string_view file);

}  // namespace mosaic::search
