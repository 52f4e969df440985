#include "storage/value_file.h"

#include <algorithm>

#include "storage/sealed.h"

namespace mosaic::storage {
namespace {

// A draft that passes this size reserves all it expects to need, since growing would copy it on the peer's thread.
constexpr size_t kSmallDraftBytes = size_t{64} * 1024;
// A longer value is fetched from the disk in one request, and not page by page.
constexpr size_t kLongValueBytes = 8192;

uint64_t seed_of(dht::Key key, dht::Version version) {
  return static_cast<uint64_t>(key) + static_cast<uint64_t>(version);
}

std::optional<std::string_view> read_value(std::string_view values, dht::Key key, dht::Version version,
                                           ValueExtent extent) {
  return unseal(values.substr(extent.offset, extent.size + kSealBytes), seed_of(key, version));
}

class Copier {
 public:
  Copier(std::shared_ptr<ValueJoin> join, FileNumber number) : join_(std::move(join)), number_(number) {}

  bool operator()(std::string& out) {
    if (copied_ == 0) {
      // The parts of a record come to lie side by side, which suits both its readers and the directory.
      std::ranges::sort(join_->values, {},
                        [](const ValueJoin::Value& value) { return std::tie(value.key, value.name); });
      for (const std::shared_ptr<const StoredFile>& input : join_->inputs) {
        input->mapping->read_ahead(input->body);
      }
    }
    if (copied_ == join_->values.size()) {
      out += directory_.ending(number_);
      return false;
    }
    ValueJoin::Value& value = join_->values[copied_++];
    const ValueSlot slot = value.slot;
    const StoredFile& input = **std::ranges::lower_bound(join_->inputs, FileNumber{slot.file}, {}, &StoredFile::number);
    if (read_value(input.body, value.key, slot.version, slot.extent)) {
      out.append(input.body.substr(slot.extent.offset, slot.extent.size + kSealBytes));
      value.new_offset = std::exchange(size_, size_ + slot.extent.size + kSealBytes);
      directory_.add({value.key, value.name, slot.version, {}}, slot.extent.size);
    }
    return true;
  }

 private:
  std::shared_ptr<ValueJoin> join_;
  FileNumber number_;
  size_t copied_ = 0;
  uint32_t size_ = 0;
  ValueDirectory directory_;
};

}  // namespace

ValueFile::ValueFile(FileNumber number, size_t expected_bytes)
    : number_(number), expected_bytes_(expected_bytes), draft_(std::make_shared<Draft>()) {}

uint64_t ValueFile::entry_bytes(size_t name_size, size_t value_size) {
  return dht::entry_bytes(name_size, value_size) + kSealBytes;
}

bool ValueFile::read_directory(const StoredFile& file, const DirectoryVisitor& visit) {
  const size_t values_end = ValueDirectory::sealed_part_of(file).data() - file.body.data();
  uint32_t offset = 0;
  return ValueDirectory::read(file, [&](const dht::Entry& entry, uint32_t size) {
    const ValueExtent extent{std::exchange(offset, offset + size + kSealBytes), size};
    if (offset <= values_end) {
      visit(entry, extent);
    }
    return offset <= values_end;
  });
}

bool ValueFile::verify(const StoredFile& file, std::vector<dht::Position>& damaged) {
  file.mapping->read_ahead(file.body);
  const bool directory_intact = read_directory(file, [&](const dht::Entry& entry, ValueExtent extent) {
    if (!read_value(file.body, entry.key, entry.version, extent)) {
      damaged.push_back({entry.key, std::string(entry.name)});
    }
  });
  return directory_intact && damaged.empty();
}

ValueExtent ValueFile::add(const dht::Entry& entry) {
  std::string& values = draft_->values;
  const ValueExtent extent{static_cast<uint32_t>(values.size()), static_cast<uint32_t>(entry.value.size())};
  if (values.size() > kSmallDraftBytes && values.capacity() < expected_bytes_) {
    values.reserve(expected_bytes_);
  }
  values.append(entry.value);
  seal(values, extent.offset, seed_of(entry.key, entry.version));
  draft_->directory.add(entry, extent.size);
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

uint64_t ValueJoin::expected_bytes() const {
  uint64_t bytes = 0;
  for (const Value& value : values) {
    bytes += ValueFile::entry_bytes(value.name.size(), value.slot.extent.size);
  }
  return bytes;
}

std::function<bool(std::string&)> ValueJoin::copier(std::shared_ptr<ValueJoin> join, FileNumber number) {
  return Copier(std::move(join), number);
}

}  // namespace mosaic::storage
