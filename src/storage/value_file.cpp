#include "storage/value_file.h"

#include "storage/sealed.h"

namespace mosaic::storage {
namespace {

// A draft that passes this size reserves all it expects to need, since growing would copy it on the peer's thread.
constexpr size_t kSmallDraftBytes = size_t{64} * 1024;
// A longer value is fetched from the disk in one request, and not page by page.
constexpr size_t kLongValueBytes = 8192;
// A key, a version, and the sizes in a dht::Batch, whose value here is the size of the entry's own.
constexpr size_t kDirectoryEntryBytes = 8 + 8 + 4 + 4;

uint64_t seed_of(dht::Key key, dht::Version version) {
  return static_cast<uint64_t>(key) + static_cast<uint64_t>(version);
}

std::optional<std::string_view> read_value(std::string_view values, dht::Key key, dht::Version version,
                                           ValueExtent extent) {
  return unseal(values.substr(extent.offset, extent.size + kSealBytes), seed_of(key, version));
}

}  // namespace

std::string ValueFile::Draft::ending(FileNumber number) const {
  std::string ending = directory.bytes();
  seal(ending, 0, number);
  append(ending, static_cast<uint32_t>(ending.size()));
  return ending;
}

ValueFile::ValueFile(FileNumber number, size_t expected_bytes)
    : number_(number), expected_bytes_(expected_bytes), draft_(std::make_shared<Draft>()) {}

uint64_t ValueFile::entry_bytes(size_t name_size, size_t value_size) {
  return kDirectoryEntryBytes + name_size + value_size + kSealBytes;
}

bool ValueFile::read_directory(const StoredFile& file, const DirectoryVisitor& visit) {
  const size_t end = file.body.size() - std::min(file.body.size(), sizeof(uint32_t));
  const size_t size = std::min<size_t>(ByteReader(file.body.substr(end)).read<uint32_t>(), end);
  const std::string_view directory = file.body.substr(end - size, size);
  file.mapping->read_ahead(directory);
  const std::optional<std::string_view> bytes = unseal(directory, file.number);
  if (!bytes) {
    return false;
  }
  uint32_t offset = 0;
  for (dht::Batch::Iterator listed(*bytes); listed != dht::Batch::end(); ++listed) {
    dht::Entry entry = *listed;
    const ValueExtent extent{offset, ByteReader(std::exchange(entry.value, {})).read<uint32_t>()};
    offset += extent.size + kSealBytes;
    if (offset > end - size) {
      return false;
    }
    visit(entry, extent);
  }
  return true;
}

bool ValueFile::is_intact(const StoredFile& file) {
  file.mapping->read_ahead(file.body);
  bool values_intact = true;
  const bool directory_intact = read_directory(file, [&](const dht::Entry& entry, ValueExtent extent) {
    values_intact = values_intact && read_value(file.body, entry.key, entry.version, extent);
  });
  return directory_intact && values_intact;
}

ValueExtent ValueFile::add(const dht::Entry& entry) {
  std::string& values = draft_->values;
  const ValueExtent extent{static_cast<uint32_t>(values.size()), static_cast<uint32_t>(entry.value.size())};
  if (values.size() > kSmallDraftBytes && values.capacity() < expected_bytes_) {
    values.reserve(expected_bytes_);
  }
  values.append(entry.value);
  seal(values, extent.offset, seed_of(entry.key, entry.version));
  draft_->directory.add({entry.key, entry.name, entry.version, bytes_of(uint32_t{extent.size})});
  return extent;
}

std::optional<std::string_view> ValueFile::read(dht::Key key, dht::Version version, ValueExtent extent) const {
  if (stored_ && extent.size > kLongValueBytes) {
    stored_->mapping->read_ahead(stored_->body.substr(extent.offset, extent.size));
  }
  return read_value(stored_ ? stored_->body : draft_->values, key, version, extent);
}

void ValueFile::adopt(std::shared_ptr<const StoredFile> stored) {
  stored_ = std::move(stored);
  draft_.reset();
}

}  // namespace mosaic::storage
