#include "storage/digester.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

// Names and rows that one digest hashes: a fraction of a millisecond, or a few reads of the disk.
constexpr uint64_t kMostWork = 4096;
// Its sums may have to come from the disk.
constexpr uint64_t kWorkOfARun = 16;
constexpr IdBound kIdsOfAnImage = IdBound{1} << 16;

// How wide a span of ids has that much of a list's total, since images' keys are hashes.
IdBound width_for(uint64_t wanted, uint64_t total) { return wanted >= total ? kIdsEnd : kIdsEnd / total * wanted; }

// The first multiple after `from` of the greatest power of two within `width`. Every holder's sums end at such ids.
IdBound round_end(IdBound from, IdBound width) {
  IdBound step = kIdsEnd;
  while (step > width && step > kIdsOfAnImage) {
    step /= 2;
  }
  return (from / step * step) + step;
}

class Digester {
 public:
  Digester(Contents& contents, const dht::Stretch& stretch, uint64_t most_bytes)
      : contents_(contents),
        stretch_(stretch),
        most_bytes_(most_bytes),
        values_(contents.values(), stretch.from.key, stretch.from.name) {}

  dht::Digest run() {
    const NameIndex::Name end{stretch_.until.key, stretch_.until.name};
    Contents::Lists& lists = contents_.lists();
    for (auto listed = lists.lower_bound(stretch_.from.key); listed != lists.end() && listed->first <= end.first;
         ++listed) {
      if (!add_values_before(std::min(end, {listed->first, {&kPostingKind, 1}})) || !add_list(listed->second)) {
        return digest_;
      }
    }
    add_values_before(end);
    return digest_;
  }

 private:
  bool has_enough() const { return work_ > 0 && (work_ >= kMostWork || digest_.bytes() >= most_bytes_); }

  // These return whether they added all.
  bool add_values_before(NameIndex::Name end) {
    return values_.visit_names_before(end, [this](NameIndex::Name name, ValueSlot slot) {
      if (has_enough()) {
        digest_.next = {name.first, std::string(name.second)};
        return false;
      }
      ++work_;
      digest_.lasting.add({dht::entry_hash(name.first, name.second, slot.version),
                           dht::entry_bytes(name.second.size(), slot.extent.size)});
      return true;
    });
  }

  bool add_list(PostingList& list) {
    const IdSpan wanted = ids_in(stretch_, list.word());
    if (wanted.from >= wanted.until) {
      return true;
    }
    IdSpan span = wanted;
    const IdBound width = has_enough() ? 0
                                       : std::min(width_for(most_bytes_ - digest_.bytes(), list.entry_bytes()),
                                                  width_for(kMostWork - work_, list.rows_without_sums()));
    if (width < wanted.until - wanted.from) {
      span.until = work_ > 0 ? span.from : std::min(round_end(span.from, width), wanted.until);
    }
    if (span.from < span.until) {
      dht::Digest part;
      do {
        part = list.digest(span, contents_.expiry());
      } while (contents_.settle_damage(list));
      work_ += kWorkOfARun * (list.runs().size() + 1) +
               static_cast<uint64_t>((span.until - span.from) * list.rows_without_sums() / kIdsEnd);
      digest_.add(part);
    }
    if (span.until < wanted.until) {
      digest_.next = {list.word(), std::string(PostingName(id_at(span.until)).view())};
    }
    return !digest_.next;
  }

  Contents& contents_;
  const dht::Stretch& stretch_;
  uint64_t most_bytes_;
  ValueTable::Walk values_;
  dht::Digest digest_;
  uint64_t work_ = 0;
};

}  // namespace

dht::Digest digest_of(Contents& contents, const dht::Stretch& stretch, uint64_t most_bytes) {
  return Digester(contents, stretch, most_bytes).run();
}

}  // namespace mosaic::storage
