#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace mosaic::dht {

// A place on the ring, and a rank among the rows at that place.
using RingOrder = std::pair<uint64_t, uint8_t>;

// Rows sorted by their `order()`, with little more memory than the rows themselves. They are kept in one array for
// each slice of the ring, so that an insertion moves few of them. Any change invalidates pointers to rows.
template <typename Row>
class RingTable {
 public:
  size_t size() const { return size_; }
  // How many rows have been put or erased.
  uint64_t changes() const { return changes_; }

  const Row* find(RingOrder order) const {
    const Arc& arc = arcs_[arc_of(order)];
    const Slice& slice = arc.slices[arc.slice_of(order)];
    const auto row = arc.lower_bound(slice, order);
    return row != slice.end() && row->order() == order ? &*row : nullptr;
  }

  // A large table is seldom cached. Announcing many searches before making them lets their waits for memory overlap.
  void expect(RingOrder order) const {
    constexpr ptrdiff_t kUsualError = 4;
    const Arc& arc = arcs_[arc_of(order)];
    const Slice& slice = arc.slices[arc.slice_of(order)];
    const ptrdiff_t middle = arc.likely_place(slice, order);
    for (auto row = std::max(middle - kUsualError, ptrdiff_t{0});
         row < std::min(middle + kUsualError, std::ssize(slice)); ++row) {
      __builtin_prefetch(&slice[row]);
    }
  }

  // Replaces any row of the same order.
  void put(Row row) {
    ++changes_;
    Arc& arc = arcs_[arc_of(row.order())];
    Slice& slice = arc.slices[arc.slice_of(row.order())];
    const auto index = arc.lower_bound(slice, row.order()) - slice.cbegin();
    if (std::cmp_less(index, slice.size()) && slice[index].order() == row.order()) {
      slice[index] = std::move(row);
      return;
    }
    if (slice.size() == slice.capacity()) {
      slice.reserve(slice.size() + (slice.size() / 8) + 1);
    }
    slice.insert(slice.begin() + index, std::move(row));
    ++size_;
    if (++arc.size > kRowsInASlice * arc.slices.size()) {
      arc.halve_slices();
    }
  }

  // REQUIRES: find(order).
  void erase(RingOrder order) {
    Arc& arc = arcs_[arc_of(order)];
    Slice& slice = arc.slices[arc.slice_of(order)];
    slice.erase(arc.lower_bound(slice, order));
    --arc.size;
    --size_;
    ++changes_;
  }

  // REQUIRES: index < size().
  const Row& at(size_t index) const {
    const Arc* arc = arcs_.data();
    for (; index >= arc->size; ++arc) {
      index -= arc->size;
    }
    const Slice* slice = arc->slices.data();
    for (; index >= slice->size(); ++slice) {
      index -= slice->size();
    }
    return (*slice)[index];
  }

  // Visits the rows from `order` up, for as long as `visit` returns true. Returns false if it was stopped.
  template <typename Visit>
  bool ascend(RingOrder order, Visit visit) const {
    for (size_t place = arc_of(order); place < arcs_.size(); ++place) {
      const Arc& arc = arcs_[place];
      for (size_t index = place == arc_of(order) ? arc.slice_of(order) : 0; index < arc.slices.size(); ++index) {
        const Slice& slice = arc.slices[index];
        for (auto row = arc.lower_bound(slice, order); row != slice.end(); ++row) {
          if (!visit(*row)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  // The last row below `order`, or null.
  const Row* before(RingOrder order) const {
    for (size_t place = arc_of(order) + 1; place-- > 0;) {
      const Arc& arc = arcs_[place];
      for (size_t index = place == arc_of(order) ? arc.slice_of(order) + 1 : arc.slices.size(); index-- > 0;) {
        if (const auto row = arc.lower_bound(arc.slices[index], order); row != arc.slices[index].begin()) {
          return &*std::prev(row);
        }
      }
    }
    return nullptr;
  }

 private:
  using Slice = std::vector<Row>;
  static constexpr size_t kRowsInASlice = 64;
  static constexpr int kDepthOfArcs = 4;

  // Each arc of the ring halves its own slices, so that no insertion copies the whole table.
  struct Arc {
    void halve_slices() {
      std::vector<Slice> halves;
      halves.reserve(2 * slices.size());
      --shift;
      for (Slice& slice : slices) {
        const auto middle =
            std::ranges::partition_point(slice, [this](const Row& row) { return slice_of(row.order()) % 2 == 0; });
        halves.emplace_back(slice.begin(), middle);
        halves.emplace_back(middle, slice.end());
        slice = Slice();
      }
      slices = std::move(halves);
    }

    size_t slice_of(RingOrder order) const { return order.first << kDepthOfArcs >> kDepthOfArcs >> shift; }
    // If the slice's rows are spread evenly.
    ptrdiff_t likely_place(const Slice& slice, RingOrder order) const {
      return static_cast<ptrdiff_t>(((order.first << (64 - shift) >> 32) * slice.size()) >> 32);
    }
    Slice::const_iterator lower_bound(const Slice& slice, RingOrder order) const {
      auto row = slice.begin() + likely_place(slice, order);
      while (row != slice.end() && row->order() < order) {
        ++row;
      }
      while (row != slice.begin() && std::prev(row)->order() >= order) {
        --row;
      }
      return row;
    }

    std::vector<Slice> slices = std::vector<Slice>(1);
    int shift = 64 - kDepthOfArcs;
    uint32_t size = 0;
  };

  static size_t arc_of(RingOrder order) { return order.first >> (64 - kDepthOfArcs); }

  std::array<Arc, size_t{1} << kDepthOfArcs> arcs_;
  size_t size_ = 0;
  uint64_t changes_ = 0;
};

}  // namespace mosaic::dht
