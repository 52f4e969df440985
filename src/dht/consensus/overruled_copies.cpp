#include "dht/consensus/overruled_copies.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// One for all, so that a power cut leaves no change half made.
constexpr std::string_view kNote = "overruled";

}  // namespace

OverruledCopies::OverruledCopies(Store& store) : store_(store) {
  const auto note = store.notes().find(kNote);
  for (ByteReader reader(note == store.notes().end() ? std::string_view() : note->second); !reader.done();) {
    copies_.insert(Range{reader.read<Key>(), reader.read<uint8_t>()});
  }
}

std::set<Range>::const_iterator OverruledCopies::first_overlapping(Range range) const {
  return std::ranges::find_if(copies_, [range](Range copy) { return copy.overlaps(range); });
}

void OverruledCopies::add(Range range) {
  if (store_.bytes_in(range) == 0) {
    return;
  }
  if (const auto known = first_overlapping(range); known == copies_.end()) {
    copies_.insert(range);
    save();
    if (on_added_) {
      on_added_();
    }
  } else if (known->depth > range.depth) {
    add(range.lower_half());
    add(range.upper_half());
  }
}

void OverruledCopies::erase(Range range) {
  const Range whole = copies_.extract(first_overlapping(range)).value();
  for (uint8_t depth = whole.depth; depth < range.depth; ++depth) {
    const Range around = Range::around(range.first, depth);
    copies_.insert(around.lower_half().contains(range.first) ? around.upper_half() : around.lower_half());
  }
  save();
}

void OverruledCopies::save() {
  std::string note;
  for (const Range range : copies_) {
    append(note, range.first);
    append(note, range.depth);
  }
  store_.put_note(kNote, note);
}

}  // namespace mosaic::dht
