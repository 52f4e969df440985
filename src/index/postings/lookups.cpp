#include "index/postings/lookups.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <tuple>
#include <utility>

#include "index/index.h"
#include "index/postings/lookup_wire.h"
#include "index/services.h"
#include "index/vocabulary/shared_vocabulary.h"

namespace mosaic::index {
namespace {

// Enough for stripes of stripes of stripes. A lookup that needs more fails.
constexpr size_t kMaxReadsPerLookup = 4096;

// Keeps the nearest hits of both, one for each image. A frozen word and its successor return the same postings.
void gather(storage::Nearest& into, const storage::Nearest& more, size_t wanted_hits) {
  boost::container::static_vector<storage::Hit, size_t{2} * storage::kMaxHits> hits(into.hits().begin(),
                                                                                    into.hits().end());
  hits.insert(hits.end(), more.hits().begin(), more.hits().end());
  std::ranges::sort(
      hits, {}, [](const storage::Hit& hit) { return std::tie(hit.distance, hit.image, hit.ordinal, hit.version); });
  into.hit_count = 0;
  for (const storage::Hit& hit : hits) {
    const bool listed =
        std::ranges::any_of(into.hits(), [&hit](const storage::Hit& kept) { return kept.image == hit.image; });
    if (!listed && into.hit_count < std::min<size_t>(wanted_hits, storage::kMaxHits)) {
      into.hit_slots[into.hit_count++] = hit;
    }
  }
  // The longest list knows the neighbourhood best.
  if (more.list_length > into.list_length) {
    into.list_length = more.list_length;
    into.background = more.background;
  }
}

}  // namespace

Lookups::Lookups(Index& index, dht::ReadSession& session, Handler on_end)
    : vocabulary_(index.shared_vocabulary()), session_(session), on_end_(std::move(on_end)) {}

uint32_t Lookups::add(const storage::Lookup& lookup) {
  const auto number = static_cast<uint32_t>(open_.size());
  open_.push_back({.lookup = lookup});
  // A code is striped because pictures repeat it, and the query may repeat it too.
  const auto twin = std::ranges::find_if(
      striped_, [&](uint32_t earlier) { return open_[earlier].reads_waiting > 0 && open_[earlier].lookup == lookup; });
  if (twin != striped_.end()) {
    open_[*twin].twins.push_back(number);
    return number;
  }
  ask(number, lookup.word);
  if (open_[number].reads_sent > 1) {
    striped_.push_back(number);
  }
  return number;
}

// A word that this lookup has asked before is asked again: postings may have merged into it since.
void Lookups::ask(uint32_t number, dht::Key word) {
  Open& open = open_[number];
  words_.clear();
  vocabulary_.known().words_for(open.lookup.code, word, words_);
  const LookupQuestion question(open.lookup);
  for (const Word live : words_) {
    if (open.reads_sent == kMaxReadsPerLookup) {
      open.failed = true;
      return;
    }
    ++open.reads_sent;
    ++open.reads_waiting;
    session_.add(kLookupService, live, question.bytes(), kTagBit | number);
  }
}

void Lookups::on_read(uint64_t tag, std::optional<std::string_view> answer) {
  const auto number = static_cast<uint32_t>(tag);
  Open& open = open_[number];
  storage::Nearest nearest;
  Redirect redirect;
  if (answer && parse_answer(*answer, nearest, redirect)) {
    if (redirect.retirement) {
      vocabulary_.learn(std::move(*redirect.retirement));
    }
    for (const Word successor : redirect.successors) {
      ask(number, successor);
    }
  } else {
    open.failed = true;
  }
  if (open.reads_sent > 1 && !open.failed) {
    if (!open.gathered) {
      open.gathered = std::make_unique<storage::Nearest>();
    }
    gather(*open.gathered, nearest, open.lookup.wanted_hits);
  }
  if (--open.reads_waiting == 0) {
    const std::unique_ptr<storage::Nearest> gathered = std::move(open.gathered);
    const storage::Nearest* whole = gathered ? gathered.get() : &nearest;
    whole = open.failed ? nullptr : whole;
    // The handler may add lookups, which moves `open`.
    const std::vector<uint32_t> twins = std::move(open.twins);
    on_end_(number, whole);
    for (const uint32_t twin : twins) {
      on_end_(twin, whole);
    }
  }
}

}  // namespace mosaic::index
