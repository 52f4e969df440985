#include "dht/replication/checksums.h"

#include "dht/digest.h"

namespace mosaic::dht {
namespace {

using Checksum = uint16_t;

Checksum checksum_of(const Entry& entry) {
  return static_cast<Checksum>(hash64(entry.value, entry_hash(entry.key, entry.name, entry.version)));
}

}  // namespace

std::string checksums_of(const Batch& batch) {
  std::string checksums;
  for (const Entry& entry : batch) {
    append(checksums, checksum_of(entry));
  }
  return checksums;
}

Batch with_checksums(const Batch& batch, std::string_view checksums) {
  Batch out;
  std::string value;
  ByteReader reader(checksums);
  for (const Entry& entry : batch) {
    value = entry.value;
    append(value, reader.read<Checksum>());
    out.add({entry.key, entry.name, entry.version, value});
  }
  return out;
}

std::optional<Batch> without_checksums(const Batch& batch) {
  Batch out;
  for (Entry entry : batch) {
    ByteReader reader(entry.value);
    entry.value = reader.take(std::max(entry.value.size(), sizeof(Checksum)) - sizeof(Checksum));
    if (reader.read<Checksum>() != checksum_of(entry) || !reader.ok()) {
      return std::nullopt;
    }
    out.add(entry);
  }
  return out;
}

}  // namespace mosaic::dht
