#include "index/store/tail.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace mosaic::index {
namespace {

constexpr size_t kFirstSlots = 16;
constexpr size_t kWordsPerSignature = sizeof(Signature) / sizeof(uint32_t);

size_t room_for(uint32_t count) { return count == 0 ? 0 : std::bit_ceil(count); }

template <typename KindOfRow>
uint32_t add_row(std::vector<KindOfRow>& rows, KindOfRow row, dht::Key word) {
  row.checksum = row_checksum(row, word);
  rows.push_back(row);
  return static_cast<uint32_t>(rows.size() - 1);
}

}  // namespace

Tail::Tail(dht::Key word, std::shared_ptr<const CellTree> tree, size_t expected_postings)
    : Run(word, std::move(tree), Grain::twigs), slots_(kFirstSlots), blocks_(this->tree()->cell_count(Grain::twigs)) {
  postings_.reserve(expected_postings);
}

void Tail::add(const Posting& posting, bool overrides, uint32_t now) {
  const Row head{.image = posting.id.image, .version = posting.version, .ordinal = posting.id.ordinal};
  Place place;
  if (posting.value) {
    place = {RowKind::posting, add_row(postings_, {head, *posting.value}, word())};
    set_rows(RowKind::posting, postings_.data(), postings_.size());
    add_to_cell(posting.value->code, place.index());
  } else {
    place = {RowKind::tombstone, add_row(tombstones_, {head, now}, word())};
    set_rows(RowKind::tombstone, tombstones_.data(), tombstones_.size());
  }
  add_to_chain(posting.id.image, place);
  if (overrides) {
    overriding_.push_back(place);
  }
}

void Tail::add_to_cell(const vision::Code& code, uint32_t row_index) {
  const Cell home = tree()->twig_of(code);
  Block& block = blocks_[home];
  const size_t room = room_for(block.count + 1);
  if (room != room_for(block.count)) {
    const size_t start = arena_.size();
    arena_.resize(start + (room * (kWordsPerSignature + 1)));
    const size_t signature_words = block.count * kWordsPerSignature;
    std::copy_n(&arena_[block.start], signature_words, &arena_[start]);
    std::copy_n(&arena_[block.start + signature_words], block.count, &arena_[start + (room * kWordsPerSignature)]);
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

size_t Tail::slot_of(dht::Key image) const {
  const size_t mask = slots_.size() - 1;
  size_t at = first_slot_of(image);
  while (slots_[at].newest && slots_[at].image != image) {
    at = (at + 1) & mask;
  }
  return at;
}

void Tail::add_to_chain(dht::Key image, Place place) {
  if (2 * image_count_ >= slots_.size()) {
    for (const ImageSlot& slot : std::exchange(slots_, std::vector<ImageSlot>(2 * slots_.size()))) {
      if (slot.newest) {
        slots_[slot_of(slot.image)] = slot;
      }
    }
  }
  ImageSlot& slot = slots_[slot_of(image)];
  image_count_ += slot.newest ? 0 : 1;
  earlier_[place.kind()].push_back(slot.newest.value_or(place));
  slot = {image, place};
}

std::optional<Place> Tail::find(PostingId id) const {
  std::optional<Place> place = slots_[slot_of(id.image)].newest;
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
    std::vector<std::pair<PostingId, uint32_t>> added;
    added.reserve(row_count(kind) - old.size());
    for (auto index = static_cast<uint32_t>(old.size()); index < row_count(kind); ++index) {
      added.emplace_back(id_of(index), index);
    }
    std::ranges::sort(added, [](const auto& a, const auto& b) { return a.first.packed() < b.first.packed(); });
    std::vector<uint32_t>& merged = (*order)[kind];
    merged.reserve(row_count(kind));
    auto copied = old.begin();
    for (const auto& [id, index] : added) {
      const auto after = std::ranges::upper_bound(copied, old.end(), id, {}, id_of);
      merged.insert(merged.end(), std::exchange(copied, after), after);
      merged.push_back(index);
    }
    merged.insert(merged.end(), copied, old.end());
  }
  return order;
}

}  // namespace mosaic::index
