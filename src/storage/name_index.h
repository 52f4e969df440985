// An ordered map from a key and a name to where the value lies. It is packed into sorted chunks, since a peer has
// hundreds of thousands of names and a tree's nodes would take more than twice the memory.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "dht/entry.h"
#include "storage/value_file.h"

namespace mosaic::storage {

class NameIndex {
 public:
  using Name = std::pair<dht::Key, std::string_view>;

  // Valid until a name is added or erased.
  class Position {
   public:
    bool at_end() const { return chunk_ == index_->chunks_.size(); }
    void advance();

    // These require that it is not at the end.
    Name name() const { return name_at(index_->chunks_[chunk_].entries, offset_); }
    ValueSlot slot() const;

   private:
    friend class NameIndex;
    Position(const NameIndex& index, size_t chunk, size_t offset) : index_(&index), chunk_(chunk), offset_(offset) {}

    const NameIndex* index_;
    size_t chunk_;
    size_t offset_;
  };

  // Builds a whole index, in far less time than adding its names one by one.
  class Loader {
   public:
    // Of the slots with one name, the highest version stays. In a tie the later does: it may repair a damaged one.
    void add(Name name, ValueSlot slot);
    // `visit` hears of those that stay.
    NameIndex finish(const std::function<void(Name, ValueSlot)>& visit) &&;

   private:
    // Entries in order of arrival, by the first byte of their keys. Each lot is sorted within the processor's cache.
    std::array<std::string, 256> lots_;
  };

  // The first name that is not lower.
  Position lower_bound(Name name) const;
  // Adds the name with an empty slot, unless it is there.
  Position insert(Name name);
  void set(Position position, ValueSlot slot);
  void erase(dht::Range range);

 private:
  // Never empty.
  struct Chunk {
    dht::Key first_key{};
    std::string entries;
  };

  static Name name_at(std::string_view entries, size_t offset);
  static size_t next_offset(std::string_view entries, size_t offset);
  // Like `lower_bound`, but may give the end of a chunk. REQUIRES: there is a chunk.
  Position seek(Name name) const;
  void split(size_t chunk);

  std::vector<Chunk> chunks_;
};

}  // namespace mosaic::storage
