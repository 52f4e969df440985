#include "storage/name_index.h"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <tuple>

namespace mosaic::storage {
namespace {

constexpr size_t kMaxChunkBytes = 1536;
// Chunks grow by this much at a time, where a string would double.
constexpr size_t kGrowthBytes = 128;
// About what chunks have on average once names have been added at random.
constexpr size_t kLoadedChunkBytes = 1024;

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

void NameIndex::Loader::add(Name name, ValueSlot slot) {
  const EntryHead head{name.first, slot, static_cast<uint8_t>(name.second.size())};
  lots_.at(static_cast<uint64_t>(name.first) >> 56).append(bytes_of(head)).append(name.second);
}

NameIndex NameIndex::Loader::finish(const std::function<void(Name, ValueSlot)>& visit) && {
  NameIndex index;
  std::string chunk;
  const auto end_chunk = [&] {
    if (!chunk.empty()) {
      index.chunks_.push_back({head_at(chunk, 0).key, chunk});
      chunk.clear();
    }
  };
  std::vector<std::pair<dht::Key, size_t>> order;
  for (std::string& unsorted : lots_) {
    const std::string lot = std::move(unsorted);
    order.clear();
    for (size_t offset = 0; offset < lot.size(); offset = next_offset(lot, offset)) {
      order.emplace_back(dht::Key{head_at(lot, offset).key}, offset);
    }
    const auto rest_of = [&](size_t offset) {
      return std::tuple(name_at(lot, offset).second, dht::Version{head_at(lot, offset).slot.version}, offset);
    };
    std::ranges::sort(order, [&](const auto& one, const auto& other) {
      return one.first != other.first ? one.first < other.first : rest_of(one.second) < rest_of(other.second);
    });
    for (size_t i = 0; i < order.size(); ++i) {
      const size_t offset = order[i].second;
      if (i + 1 < order.size() && name_at(lot, order[i + 1].second) == name_at(lot, offset)) {
        continue;
      }
      visit(name_at(lot, offset), head_at(lot, offset).slot);
      chunk.append(lot, offset, next_offset(lot, offset) - offset);
      if (chunk.size() >= kLoadedChunkBytes) {
        end_chunk();
      }
    }
  }
  end_chunk();
  return index;
}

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
