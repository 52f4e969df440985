#include "search/query/search_run.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <numeric>
#include <utility>

#include "search/records/record_reader.h"

namespace mosaic::search {
namespace {

// A round may take this share of the time left, so that a silent holder leaves time to read records.
constexpr int kRoundSharePercent = 70;

constexpr uint8_t kFirstHits = 4;
// For each quarter of a search's breadth, likeliest first: a deeper scan pays where there is most to find. Further
// descriptors get the last.
constexpr std::array<uint8_t, 3> kEfforts{12, 8, 6};
constexpr uint8_t kExhaustiveEffort = 12;
// Of a record with the query, for a few hundred descriptors each.
constexpr Duration kComparisonTime = 100us;

}  // namespace

SearchRun::SearchRun(Runtime& runtime, dht::Reads& reads, index::Index& index, PreparedQuery query,
                     const SearchOptions& options)
    : clock_(runtime.clock),
      spare_cores_(runtime.spare_cores),
      reads_(reads),
      index_(index),
      shared_query_(std::make_shared<QueryImage>(std::move(query.image))),
      options_(options) {
  std::vector<PlacedDescriptor> chosen = descriptors_of(query.plan);
  findings_.reserve(chosen.size());
  asked_.reserve(chosen.size());
  const size_t breadth = std::min(chosen.size(), breadth_of(query_.body, options_));
  for (PlacedDescriptor& descriptor : chosen) {
    const uint8_t effort = kEfforts[std::min(4 * asked_.size() / breadth, kEfforts.size() - 1)];
    findings_.push_back({.descriptor = descriptor.position, .wanted_hits = kFirstHits});
    asked_.push_back(
        {.words = std::move(descriptor.words), .effort = options_.exhaustive ? kExhaustiveEffort : effort});
  }
}

Task<Outcome<SearchAnswer>> SearchRun::answer(Time deadline) {
  deadline_ = deadline;
  std::vector<Candidate> candidates;
  Round round = first_round();
  bool is_first = true;
  // Each round reads new records or widens lookups, and there are only so many hits, so this ends.
  do {
    const bool brings_hits = !round.lookups.empty();
    const Time now = clock_.now();
    const bool leads_to_reads = brings_hits || round.twins;
    co_await run(std::move(round), leads_to_reads ? now + ((deadline - now) * kRoundSharePercent / 100) : deadline);
    if (std::exchange(is_first, false) && TwinSearch::is_needed(query_, findings_)) {
      twins_.emplace(query_, index_.vocabulary());
    }
    if (shortlist_.mark_overlays(findings_) || brings_hits) {
      candidates = count_candidates();
    }
    round = next_round(candidates);
    if (round.empty() && demote_similar(candidates)) {
      shortlist_.mark_overlays(findings_);
      candidates = count_candidates();
      round = next_round(candidates);
    }
  } while (!round.empty() && clock_.now() < deadline);
  // Whatever is still to do may hide a result, so the answer must show it.
  for (const dht::Key image : round.records) {
    shortlist_.set_standing(image, Standing::unreadable);
  }
  co_return conclude(candidates);
}

std::vector<Candidate> SearchRun::count_candidates() const {
  return count_votes(findings_, query_.body.keypoints, Shortlist::kFaintVotes);
}

SearchRun::Round SearchRun::first_round() const {
  Round round{.lookups = std::vector<size_t>(findings_.size()), .records = {query_.id.key}};
  std::iota(round.lookups.begin(), round.lookups.end(), 0);
  return round;
}

SearchRun::Round SearchRun::next_round(std::span<const Candidate> candidates) {
  Round round = round_for_twins();
  if (round.records.empty()) {
    round.records = shortlist_.worth_reading(candidates, findings_);
  }
  if (round.empty()) {
    round.records = shortlist_.take_probes(findings_);
  }
  if (round.empty()) {
    round.lookups = shortlist_.worth_widening(findings_);
  }
  return round;
}

void SearchRun::note_distinct_votes(std::span<const Candidate> candidates) {
  for (const Candidate& candidate : candidates) {
    if (shortlist_.standing(candidate.image) != Standing::unread) {
      verdicts_.set_distinct_votes(candidate.image, candidate.distinct_votes);
    }
  }
}

bool SearchRun::demote_similar(std::span<const Candidate> candidates) {
  if (!shortlist_.has_enough()) {
    return false;
  }
  note_distinct_votes(candidates);
  return shortlist_.demote_all_but(verdicts_.copies());
}

SearchRun::Round SearchRun::round_for_twins() const {
  if (!twins_ || !twins_->page().empty()) {
    return {.twins = twins_.has_value()};
  }
  Round round;
  std::ranges::copy_if(twins_->candidates(), std::back_inserter(round.records),
                       [this](dht::Key image) { return shortlist_.standing(image) == Standing::unread; });
  return round;
}

Task<> SearchRun::run(Round round, Time deadline) {
  const std::span<const storage::Lookup> twin_lookups = twins_ ? twins_->page() : std::span<const storage::Lookup>();
  // For each lookup after those: a descriptor may ask several words.
  std::vector<size_t> owners;
  size_t words = 0;
  for (const size_t i : round.lookups) {
    words += asked_[i].words.size();
  }
  owners.reserve(words);
  std::optional<index::Lookups> lookups;
  dht::ReadSession session(reads_, deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    if (index::Lookups::owns(tag)) {
      lookups->on_read(tag, answer);
    } else {
      const dht::Key image = records_read_[tag];
      shortlist_.set_standing(image, take_record(image, RecordReader::parse(answer)));
    }
  });
  lookups.emplace(index_, session, [&](uint32_t lookup, const storage::Nearest* answer) {
    if (lookup < twin_lookups.size()) {
      twins_->add(answer);
      return;
    }
    const size_t owner = owners[lookup - twin_lookups.size()];
    if (answer == nullptr) {
      asked_[owner].failed = true;
      return;
    }
    asked_[owner].cut_short = asked_[owner].cut_short || answer->is_cut_short;
    Findings& found = findings_[owner];
    found.add(answer->hits(), answer->background);
    for (const dht::Key image : shortlist_.obvious_after(found)) {
      read_record(session, image);
    }
  });
  lookups->reserve(twin_lookups.size() + words);

  if (!round.lookups.empty()) {
    session.when_nearly_done([&] {
      shortlist_.mark_overlays(findings_);
      for (const dht::Key image : shortlist_.worth_reading(count_candidates(), findings_)) {
        read_record(session, image);
      }
    });
  }

  for (const dht::Key image : round.records) {
    read_record(session, image);
  }
  for (const storage::Lookup& lookup : twin_lookups) {
    lookups->add(lookup);
  }
  for (const size_t i : round.lookups) {
    Findings& found = findings_[i];
    Asked& asked = asked_[i];
    if (std::exchange(asked.sent, true)) {
      found.wanted_hits = shortlist_.widened_hits(found);
    }
    const uint8_t slices = found.wanted_hits > storage::kMaxHits ? storage::kSlices : 1;
    for (const index::Word word : asked.words) {
      for (uint8_t slice = 0; slice < slices; ++slice) {
        owners.push_back(i);
        lookups->add({.word = word,
                      .code = query_.body.codes[found.descriptor],
                      .wanted_hits = static_cast<uint8_t>(std::min<size_t>(found.wanted_hits, storage::kMaxHits)),
                      .effort = asked.effort,
                      .slice = slices > 1 ? std::optional(slice) : std::nullopt});
      }
    }
  }
  co_await session.finish();
  if (twins_) {
    twins_->turn_page();
  }
  for (Future<>& comparison : comparisons_) {
    co_await comparison;
  }
  comparisons_.clear();
}

void SearchRun::read_record(dht::ReadSession& session, dht::Key image) {
  shortlist_.set_standing(image, Standing::reading);
  const RecordQuery query = image == query_.id.key ? RecordQuery::of(query_.id)
                                                   : RecordQuery{.key = image, .extra = RecordQuery::Extra::body};
  RecordReader::add_to(session, query, records_read_.size());
  records_read_.push_back(image);
}

Standing SearchRun::take_record(dht::Key image, std::optional<Record> record) {
  if (!record) {
    return Standing::unreadable;
  }
  if (!record->live()) {
    if (record->cleaned_at != dht::Version::none) {
      cleaned_at_[image] = record->cleaned_at;
    }
    return Standing::removed;
  }
  std::erase_if(record->listings,
                [this](const Listing& listing) { return listing.publisher == options_.exclude_publisher; });
  if (!record->live()) {
    return Standing::excluded;
  }
  const Promise<> done(clock_);
  comparisons_.push_back(done.future());
  comparing_.spawn(compare(image, std::move(*record), done));
  return shortlist_.standing(image);
}

Task<> SearchRun::compare(dht::Key image, Record record, Promise<> done) {
  const Duration work = record.body.codes.empty() ? 0us : kComparisonTime;
  Task<std::optional<Verdicts::Compared>> comparing =
      spare_cores_.compute(&clock_, deadline_, work, [query = shared_query_, record = std::move(record)]() mutable {
        return Verdicts::compare(*query, std::move(record));
      });
  std::optional<Verdicts::Compared> compared = co_await comparing;
  shortlist_.set_standing(image, compared ? verdicts_.add(std::move(*compared)) : Standing::unreadable);
  done.set();
}

Outcome<SearchAnswer> SearchRun::conclude(std::span<const Candidate> candidates) {
  SearchAnswer answer;
  answer.words.failed = static_cast<uint32_t>(std::ranges::count_if(asked_, &Asked::failed));
  answer.words.answered = static_cast<uint32_t>(asked_.size()) - answer.words.failed;
  answer.words.pruned = static_cast<uint32_t>(query_.body.codes.size() - asked_.size());
  if (answer.words.answered == 0) {
    return Failure{.kind = Failure::Kind::busy,
                   .message = "no peer answered this search's lookups in time; try again, or allow a longer deadline"};
  }
  // A list of hits or of twins that was cut short stands for one candidate that was never seen.
  answer.unverified =
      static_cast<uint32_t>(shortlist_.count(Standing::unreadable) + shortlist_.count_cut_short(findings_) +
                            std::ranges::count_if(asked_, &Asked::cut_short) + (twins_ && !twins_->complete() ? 1 : 0));

  note_distinct_votes(candidates);
  answer.results = std::move(verdicts_).results();
  std::erase_if(answer.results, [this](const SearchResult& result) { return result.score < options_.min_score; });
  answer.results.resize(std::min(answer.results.size(), options_.k));
  return answer;
}

std::vector<Leftovers> SearchRun::leftovers() const {
  std::vector<Leftovers> all;
  for (const auto& [image, cleaned_at] : cleaned_at_) {
    Leftovers leftovers{.image = image, .cleaned_at = cleaned_at};
    for (size_t i = 0; i < findings_.size(); ++i) {
      const Findings& found = findings_[i];
      const auto hit = std::ranges::find(found.hits, image, &storage::Hit::image);
      if (hit != found.hits.end() && hit->version < cleaned_at) {
        // A hit does not say which of the words it came from.
        for (const index::Word word : asked_[i].words) {
          leftovers.postings.push_back({hit->ordinal, query_.body.codes[found.descriptor], word});
        }
      }
    }
    if (!leftovers.postings.empty()) {
      all.push_back(std::move(leftovers));
    }
  }
  return all;
}

}  // namespace mosaic::search
