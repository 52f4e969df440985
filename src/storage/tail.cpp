#include "storage/tail.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

namespace mosaic::storage {
namespace {

constexpr size_t kFirstSlots = 16;
constexpr size_t kWordsPerSignature = sizeof(Signature) / sizeof(uint32_t);

size_t room_for(uint32_t count) { return count == 0 ? 0 : std::bit_ceil(count); }

// A tail starts while the one before it is being flushed. If it took all its room at once it could never have that
// one's memory, and the two would take turns in twice the pages.
size_t room_after(size_t postings, size_t expected) {
  constexpr size_t kEarlyShare = 6;
  return std::max(postings + (postings / 2) + 1, postings == 0 ? expected / kEarlyShare : expected);
}

template <typename KindOfRow>
uint32_t add_row(std::vector<KindOfRow>& rows, KindOfRow row, dht::Key word) {
  row.checksum = row_checksum(row, word);
  rows.push_back(row);
  return static_cast<uint32_t>(rows.size() - 1);
}

// The numbers from `first` to just before `end`. Image keys are hashes and an image's rows arrive in order, so dealing
// the rows into buckets nearly sorts them.
template <typename IdOf>
std::vector<uint32_t> sorted_by_id(uint32_t first, uint32_t end, IdOf id_of) {
  const int bits = std::max(1, static_cast<int>(std::bit_width(end - first)));
  const auto bucket_of = [&](uint32_t index) { return static_cast<uint64_t>(id_of(index).image) >> (64 - bits); };
  std::vector<uint32_t> next((size_t{1} << bits) + 1);
  for (uint32_t index = first; index < end; ++index) {
    ++next[bucket_of(index) + 1];
  }
  std::partial_sum(next.begin(), next.end(), next.begin());
  std::vector<uint32_t> sorted(end - first);
  for (uint32_t index = first; index < end; ++index) {
    sorted[next[bucket_of(index)]++] = index;
  }
  const auto packed_id_of = [&](uint32_t index) { return id_of(index).packed(); };
  for (auto start = sorted.begin(); start != sorted.end();) {
    const auto stop = sorted.begin() + next[bucket_of(*start)];
    if (!std::ranges::is_sorted(start, stop, {}, packed_id_of)) {
      std::ranges::sort(start, stop, {}, packed_id_of);
    }
    start = stop;
  }
  return sorted;
}

}  // namespace

Tail::Tail(dht::Key word, std::shared_ptr<const CellTree> tree, size_t expected_postings)
    : Run(word, std::move(tree), Grain::twigs),
      slots_(kFirstSlots),
      blocks_(this->tree()->cell_count(Grain::twigs)),
      expected_postings_(expected_postings) {}

void Tail::add(const Posting& posting, bool overrides, uint32_t now) {
  const Row head{.image = posting.id.image, .version = posting.version, .ordinal = posting.id.ordinal};
  Place place;
  if (posting.value) {
    if (postings_.size() == postings_.capacity()) {
      postings_.reserve(room_after(postings_.size(), expected_postings_));
    }
    place = {RowKind::posting, add_row(postings_, {head, *posting.value}, word())};
    set_rows(RowKind::posting, postings_.data(), postings_.size());
  } else {
    place = {RowKind::tombstone, add_row(tombstones_, {head, now}, word())};
    set_rows(RowKind::tombstone, tombstones_.data(), tombstones_.size());
  }
  add_to_chain(posting.id.image, place);
  if (overrides) {
    overriding_.push_back(place);
  }
}

void Tail::fill_cells() {
  std::array<Cell, kCodesAtOnce> twigs;
  while (!has_cells()) {
    const std::span<Cell> homes = std::span(twigs).first(std::min(twigs.size(), postings_.size() - postings_in_cells_));
    find_twigs(*tree(), grain(), postings_in_cells_, homes);
    for (const Cell home : homes) {
      add_to_cell(home, postings_[postings_in_cells_].value.code, postings_in_cells_);
      ++postings_in_cells_;
    }
  }
}

size_t Tail::take_block(size_t room) {
  if (uint32_t& vacated = vacated_[std::countr_zero(room)]; vacated != 0) {
    return std::exchange(vacated, arena_[vacated - 1]) - 1;
  }
  const size_t start = arena_.size();
  arena_.resize(start + (room * (kWordsPerSignature + 1)));
  return start;
}

void Tail::add_to_cell(Cell home, const vision::Code& code, uint32_t row_index) {
  Block& block = blocks_[home];
  const size_t room = room_for(block.count + 1);
  if (room != room_for(block.count)) {
    const size_t start = take_block(room);
    const size_t signature_words = block.count * kWordsPerSignature;
    std::copy_n(&arena_[block.start], signature_words, &arena_[start]);
    std::copy_n(&arena_[block.start + signature_words], block.count, &arena_[start + (room * kWordsPerSignature)]);
    if (block.count > 0) {
      arena_[block.start] = std::exchange(vacated_[std::countr_zero(block.count)], block.start + 1);
    }
    block.start = static_cast<uint32_t>(start);
  }
  const Signature signature = signature_kernels().sign(code, tree()->centre(home));
  std::memcpy(&arena_[block.start + (block.count * kWordsPerSignature)], signature.data(), sizeof signature);
  arena_[block.start + (room * kWordsPerSignature) + block.count] = row_index;
  ++block.count;
}

CellContents Tail::cell(Cell cell) const {
  const Block block = blocks_[cell];
  const uint32_t* start = arena_.data() + block.start;
  return {reinterpret_cast<const Signature*>(start), start + (room_for(block.count) * kWordsPerSignature), block.count};
}

size_t Tail::slot_of(HashedImage image) const {
  const size_t mask = slots_.size() - 1;
  size_t at = first_slot_of(image);
  while (slots_[at].newest && slots_[at].image != image.key) {
    at = (at + 1) & mask;
  }
  return at;
}

void Tail::add_to_chain(dht::Key image, Place place) {
  if (2 * image_count_ >= slots_.size()) {
    for (const ImageSlot& slot : std::exchange(slots_, std::vector<ImageSlot>(2 * slots_.size()))) {
      if (slot.newest) {
        slots_[slot_of(HashedImage(slot.image))] = slot;
      }
    }
  }
  ImageSlot& slot = slots_[slot_of(HashedImage(image))];
  image_count_ += slot.newest ? 0 : 1;
  earlier_[place.kind()].push_back(slot.newest.value_or(place));
  slot = {image, place};
}

std::optional<Place> Tail::find(PostingId id) const {
  std::optional<Place> place = slots_[slot_of(HashedImage(id.image))].newest;
  while (place && unchecked_row(*place).ordinal != id.ordinal) {
    const Place earlier = earlier_[place->kind()][place->index()];
    place = earlier != *place ? std::optional(earlier) : std::nullopt;
  }
  return place;
}

std::shared_ptr<const RowOrder> Tail::order(std::shared_ptr<const RowOrder> known) const {
  const auto complete = [&](RowKind kind) { return (*known)[kind].size() == row_count(kind); };
  if (known && std::ranges::all_of(kRowKinds, complete)) {
    return known;
  }
  auto order = std::make_shared<RowOrder>();
  for (const RowKind kind : kRowKinds) {
    const std::span<const uint32_t> old = known ? (*known)[kind] : std::span<const uint32_t>();
    const auto id_of = [&](uint32_t index) { return unchecked_row({kind, index}).id(); };
    const std::vector<uint32_t> added = sorted_by_id(static_cast<uint32_t>(old.size()), row_count(kind), id_of);
    std::vector<uint32_t>& merged = (*order)[kind];
    merged.reserve(row_count(kind));
    auto copied = old.begin();
    for (const uint32_t index : added) {
      const auto after = std::ranges::upper_bound(copied, old.end(), id_of(index), {}, id_of);
      merged.insert(merged.end(), std::exchange(copied, after), after);
      merged.push_back(index);
    }
    merged.insert(merged.end(), copied, old.end());
  }
  return order;
}

}  // namespace mosaic::storage
