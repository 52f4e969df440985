#include "storage/name_index.h"

#include <algorithm>
#include <cstddef>
#include <cstring>

namespace mosaic::storage {
namespace {

constexpr size_t kMaxChunkBytes = 1536;
// Chunks grow by this much at a time, where a string would double.
constexpr size_t kGrowthBytes = 128;

// The name follows it.
struct [[gnu::packed]] EntryHead {
  dht::Key key{};
  ValueSlot slot;
  uint8_t name_size = 0;
};

const EntryHead& head_at(std::string_view entries, size_t offset) {
  return *reinterpret_cast<const EntryHead*>(entries.data() + offset);
}

}  // namespace

void NameIndex::Position::advance() {
  const std::string& entries = index_->chunks_[chunk_].entries;
  offset_ = next_offset(entries, offset_);
  if (offset_ == entries.size()) {
    ++chunk_;
    offset_ = 0;
  }
}

ValueSlot NameIndex::Position::slot() const { return head_at(index_->chunks_[chunk_].entries, offset_).slot; }

NameIndex::Name NameIndex::name_at(std::string_view entries, size_t offset) {
  const EntryHead& head = head_at(entries, offset);
  return {dht::Key{head.key}, {entries.data() + offset + sizeof head, head.name_size}};
}

size_t NameIndex::next_offset(std::string_view entries, size_t offset) {
  return offset + sizeof(EntryHead) + head_at(entries, offset).name_size;
}

NameIndex::Position NameIndex::seek(Name name) const {
  const auto after = std::partition_point(chunks_.begin() + 1, chunks_.end(), [&](const Chunk& chunk) {
    return chunk.first_key != name.first ? chunk.first_key < name.first : name_at(chunk.entries, 0) <= name;
  });
  const std::string& entries = std::prev(after)->entries;
  // Each entry says where the next is, so without this every cache line would be waited for in turn.
  for (size_t line = 0; line < entries.size(); line += 64) {
    __builtin_prefetch(&entries[line]);
  }
  size_t offset = 0;
  while (offset < entries.size() && name_at(entries, offset) < name) {
    offset = next_offset(entries, offset);
  }
  return {*this, static_cast<size_t>(after - chunks_.begin()) - 1, offset};
}

NameIndex::Position NameIndex::lower_bound(Name name) const {
  if (chunks_.empty()) {
    return {*this, 0, 0};
  }
  const Position found = seek(name);
  return found.offset_ < chunks_[found.chunk_].entries.size() ? found : Position(*this, found.chunk_ + 1, 0);
}

NameIndex::Position NameIndex::insert(Name name) {
  if (chunks_.empty()) {
    chunks_.emplace_back();
  }
  const Position found = seek(name);
  Chunk& chunk = chunks_[found.chunk_];
  if (found.offset_ < chunk.entries.size() && found.name() == name) {
    return found;
  }
  const EntryHead head{.key = name.first, .name_size = static_cast<uint8_t>(name.second.size())};
  const size_t size = chunk.entries.size() + sizeof head + name.second.size();
  if (size > kMaxChunkBytes) {
    split(found.chunk_);
    return insert(name);
  }
  if (size > chunk.entries.capacity()) {
    std::string grown;
    grown.reserve(size + kGrowthBytes);
    chunk.entries.swap(grown.append(chunk.entries));
  }
  chunk.entries.insert(found.offset_, bytes_of(head)).insert(found.offset_ + sizeof head, name.second);
  chunk.first_key = head_at(chunk.entries, 0).key;
  return found;
}

void NameIndex::split(size_t chunk) {
  const std::string entries = std::move(chunks_[chunk].entries);
  size_t middle = 0;
  while (middle < entries.size() / 2) {
    middle = next_offset(entries, middle);
  }
  chunks_[chunk].entries = entries.substr(0, middle);
  chunks_.insert(chunks_.begin() + chunk + 1, {head_at(entries, middle).key, entries.substr(middle)});
}

void NameIndex::set(Position position, ValueSlot slot) {
  std::memcpy(&chunks_[position.chunk_].entries[position.offset_ + offsetof(EntryHead, slot)], &slot, sizeof slot);
}

void NameIndex::erase(dht::Range range) {
  const Position first = lower_bound({range.first, {}});
  size_t start = first.offset_;
  for (size_t at = first.chunk_; at < chunks_.size() && chunks_[at].first_key <= range.last(); ++at, start = 0) {
    std::string& entries = chunks_[at].entries;
    size_t end = start;
    while (end < entries.size() && range.contains(head_at(entries, end).key)) {
      end = next_offset(entries, end);
    }
    if (!entries.erase(start, end - start).empty()) {
      chunks_[at].first_key = head_at(entries, 0).key;
    }
  }
  std::erase_if(chunks_, [](const Chunk& chunk) { return chunk.entries.empty(); });
}

}  // namespace mosaic::storage
