#include "index/postings/lookups.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <iterator>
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
  std::ranges::copy(more.roll.members, std::back_inserter(into.roll.members));
  into.roll.is_full = into.roll.is_full || more.roll.is_full;
  into.is_cut_short = into.is_cut_short || more.is_cut_short;
  // The longest list knows the neighbourhood best.
  if (more.list_length > into.list_length) {
    into.list_length = more.list_length;
    into.background = more.background;
  }
}

}  // namespace

Lookups::Lookups(Index& index, dht::ReadSession& session, Handler on_end)
    : vocabulary_(index.shared_vocabulary()), session_(session), on_end_(std::move(on_end)) {}

void Lookups::reserve(size_t lookups) {
  lookups_.reserve(lookups);
  progress_.reserve(lookups);
}

uint32_t Lookups::add(const storage::Lookup& lookup) {
  const auto number = static_cast<uint32_t>(lookups_.size());
  lookups_.push_back(lookup);
  progress_.emplace_back();
  // A code is striped because pictures repeat it, and the query may repeat it too.
  for (auto& [earlier, gathering] : gatherings_) {
    if (lookups_[earlier] == lookup) {
      gathering.twins.push_back(number);
      return number;
    }
  }
  ask(number, lookup.word, vocabulary_.known().words_by_every_plan(lookup.code, std::nullopt, kFirstWord));
  if (progress_[number].reads_sent > 1) {
    gatherings_.try_emplace(number);
  }
  return number;
}

// A word that this lookup has asked before is asked again: postings may have merged into it since.
void Lookups::ask(uint32_t number, dht::Key word, std::vector<dht::Key> others) {
  Progress& progress = progress_[number];
  words_.clear();
  vocabulary_.known().words_for(lookups_[number].code, word, words_);
  std::ranges::copy(vocabulary_.known().words_by_every_plan(lookups_[number].code, std::nullopt, word),
                    std::back_inserter(others));
  for (const Word other : others) {
    if (std::ranges::count(words_, other) == 0) {
      words_.push_back(other);
    }
  }
  const LookupQuestion question(lookups_[number]);
  for (const Word live : words_) {
    if (progress.reads_sent == kMaxReadsPerLookup) {
      progress.failed = true;
      return;
    }
    ++progress.reads_sent;
    ++progress.reads_waiting;
    session_.add(lookups_[number].roll ? kRollService : kLookupService, live, question.bytes(), kTagBit | number);
  }
}

void Lookups::on_read(uint64_t tag, std::optional<std::string_view> answer) {
  const auto number = static_cast<uint32_t>(tag);
  Progress& progress = progress_[number];
  storage::Nearest nearest;
  Redirect redirect;
  if (answer && parse_answer(*answer, nearest, redirect)) {
    for (const Plan& retirement : redirect.retirements) {
      vocabulary_.hear(retirement);
    }
    if (!redirect.successors.empty() && !redirect.keeps_list) {
      // The postings may have been handed over since the search began.
      session_.renew_proof();
    }
    for (const Word successor : redirect.successors) {
      ask(number, successor);
    }
  } else {
    progress.failed = true;
  }
  if (progress.reads_sent == 1) {
    on_end_(number, progress.failed ? nullptr : &nearest);
    return;
  }

  std::unique_ptr<storage::Nearest>& gathered = gatherings_[number].nearest;
  if (!gathered) {
    gathered = std::make_unique<storage::Nearest>();
  }
  gather(*gathered, nearest, lookups_[number].wanted_hits);
  if (--progress.reads_waiting == 0) {
    // The handler may add lookups, which must not join this one.
    const Gathering ended = std::move(gatherings_.extract(number).mapped());
    const storage::Nearest* whole = progress.failed ? nullptr : ended.nearest.get();
    on_end_(number, whole);
    for (const uint32_t twin : ended.twins) {
      on_end_(twin, whole);
    }
  }
}

}  // namespace mosaic::index
