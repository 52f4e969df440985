#include "search/query/search_run.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "search/query/pruning.h"
#include "search/records/record_reader.h"

namespace mosaic::search {
namespace {

constexpr int kMaxRounds = 8;
// A round may take this share of the time left, so that a silent holder leaves time to read records.
constexpr int kRoundSharePercent = 70;

constexpr uint8_t kFirstHits = 4;
constexpr uint8_t kEffort = index::kDefaultEffort;
constexpr uint8_t kExhaustiveEffort = 16;
// An exhaustive search also asks the word beyond a border this near.
constexpr uint32_t kSecondWordMargin = 12;

// A candidate with kLikelyVotes is worth reading. If there is none, the best few with kPossibleVotes are.
constexpr float kLikelyVotes = 0.7F;
constexpr float kPossibleVotes = 0.42F;
constexpr size_t kPossibleCandidates = 2;
constexpr size_t kExhaustivePossibleCandidates = 8;
// Votes order candidates only roughly, and an overlay can outvote the original.
constexpr size_t kSpareCandidates = 10;

// An image with this many hits of this distinction is read without waiting for the other lookups.
constexpr uint8_t kClearHits = 3;
constexpr float kClearDistinction = 0.45F;
constexpr size_t kMaxEarlyReads = 4;

// More hits are asked for when at least the first number of lookups are crowded, in at most the second.
constexpr size_t kFewestCrowded = 2;
constexpr size_t kMaxLookupsAgain = 24;
constexpr size_t kHitsGrowth = 6;

}  // namespace

SearchRun::SearchRun(Clock& clock, dht::Reads& reads, index::Index& index, QueryImage query,
                     const SearchOptions& options)
    : clock_(clock), reads_(reads), index_(index), query_(std::move(query)), options_(options) {}

Task<Outcome<SearchAnswer>> SearchRun::answer(Time deadline) {
  std::vector<Candidate> candidates;
  Round round = first_round();
  for (int number = 0; number < kMaxRounds && !round.empty() && (number == 0 || clock_.now() < deadline); ++number) {
    const bool brings_hits = !round.lookups.empty();
    const Time now = clock_.now();
    co_await run(std::move(round), brings_hits ? now + ((deadline - now) * kRoundSharePercent / 100) : deadline);
    if (brings_hits) {
      candidates = count_votes(findings_, query_.body.keypoints, kPossibleVotes);
    }
    round = next_round(candidates);
  }
  // Whatever is still to do may hide a result, so the answer must show it.
  for (const size_t lookup : round.lookups) {
    asked_[lookup].failed = true;
  }
  for (const dht::Key image : round.records) {
    images_[image].standing = Standing::unreadable;
  }
  co_return conclude(candidates);
}

SearchRun::Round SearchRun::first_round() {
  const Body& body = query_.body;
  std::vector<index::Quantized> words(body.codes.size());
  std::ranges::transform(body.codes, words.begin(),
                         [this](const vision::Code& code) { return index_.vocabulary().quantize(code); });
  std::vector<uint16_t> chosen(words.size());
  if (options_.exhaustive) {
    std::iota(chosen.begin(), chosen.end(), 0);
  } else {
    chosen = choose_descriptors(body, words, options_.max_words.value_or(default_word_budget(body)));
  }

  Round round{.records = {query_.id.key}};
  findings_.reserve(chosen.size());
  for (const uint16_t descriptor : chosen) {
    round.lookups.push_back(findings_.size());
    findings_.push_back({.descriptor = descriptor});
    asked_.push_back({.place = words[descriptor]});
  }
  return round;
}

SearchRun::Round SearchRun::next_round(std::span<const Candidate> candidates) {
  Round round{.records = shortlist(candidates)};
  if (round.records.empty() && verdicts_.convincing() < options_.k) {
    round.lookups = crowded_lookups();
  }
  return round;
}

std::vector<dht::Key> SearchRun::shortlist(std::span<const Candidate> candidates) const {
  // Removed and excluded images use up no places. Once copies abound, each has few votes and is worth a read.
  const bool has_likely = std::ranges::any_of(candidates, [this](const Candidate& candidate) {
    const Standing standing = standing_of(candidate.image);
    return candidate.votes >= kLikelyVotes && standing != Standing::removed && standing != Standing::excluded;
  });
  size_t possible_places = has_likely ? 0 : kPossibleCandidates;
  if (verdicts_.convincing() >= kFirstHits) {
    possible_places = kMaxResults + kSpareCandidates;
  } else if (options_.exhaustive) {
    possible_places = kExhaustivePossibleCandidates;
  }
  size_t places = options_.k + kSpareCandidates;

  std::vector<dht::Key> images;
  for (const Candidate& candidate : candidates) {
    const Standing standing = standing_of(candidate.image);
    if (standing == Standing::removed || standing == Standing::excluded) {
      continue;
    }
    const bool likely = candidate.votes >= kLikelyVotes;
    if (places == 0 || (!likely && possible_places == 0)) {
      break;
    }
    --places;
    possible_places -= likely ? 0 : 1;
    if (standing == Standing::unread) {
      images.push_back(candidate.image);
    }
  }
  return images;
}

// The lookups whose every hit is a copy, or an image that cannot be returned: others may hide behind those.
std::vector<size_t> SearchRun::crowded_lookups() const {
  const auto is_explained = [this](const index::Hit& hit) {
    const Standing standing = standing_of(hit.image);
    return standing == Standing::convincing || standing == Standing::excluded || standing == Standing::removed;
  };
  std::vector<size_t> crowded;
  for (size_t i = 0; i < findings_.size(); ++i) {
    const Findings& found = findings_[i];
    if (!asked_[i].failed && found.full() && found.wanted_hits < index::kMaxHits &&
        std::ranges::all_of(found.hits, is_explained)) {
      crowded.push_back(i);
    }
  }
  // Those that were widened before go first, and end the asking once they have reached past the crowd.
  const auto widest = std::ranges::max(findings_, {}, &Findings::wanted_hits).wanted_hits;
  std::erase_if(crowded, [&](size_t i) { return findings_[i].wanted_hits < widest; });
  crowded.resize(
      crowded.size() < std::min(kFewestCrowded, findings_.size()) ? 0 : std::min(crowded.size(), kMaxLookupsAgain));
  return crowded;
}

Task<> SearchRun::run(Round round, Time deadline) {
  // By the number of the lookup: a descriptor may ask two words.
  std::vector<size_t> owners;
  std::optional<index::Lookups> lookups;
  dht::ReadSession session(reads_, deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    if (index::Lookups::owns(tag)) {
      lookups->on_read(tag, answer);
    } else {
      on_record(records_read_[tag], RecordReader::parse(answer));
    }
  });
  lookups.emplace(index_, session, [&](uint32_t lookup, const index::Nearest* answer) {
    if (answer != nullptr) {
      on_hits(session, findings_[owners[lookup]], *answer);
    } else {
      asked_[owners[lookup]].failed = true;
    }
  });

  for (const dht::Key image : round.records) {
    read_record(session, image);
  }
  for (const size_t i : round.lookups) {
    Findings& found = findings_[i];
    const size_t more_hits = std::max(found.wanted_hits * kHitsGrowth, options_.k + kSpareCandidates);
    found.wanted_hits = found.wanted_hits == 0 ? kFirstHits : std::min<size_t>(more_hits, index::kMaxHits);
    const auto ask = [&](index::Word word) {
      owners.push_back(i);
      lookups->add({.word = word,
                    .code = query_.body.codes[found.descriptor],
                    .wanted_hits = found.wanted_hits,
                    .effort = options_.exhaustive ? kExhaustiveEffort : kEffort});
    };
    const index::Quantized& place = asked_[i].place;
    ask(place.word);
    if (options_.exhaustive && place.second && place.margin < kSecondWordMargin) {
      ask(*place.second);
    }
  }
  co_await session.finish();
}

void SearchRun::read_record(dht::ReadSession& session, dht::Key image) {
  images_[image].standing = Standing::reading;
  const RecordQuery query = image == query_.id.key ? RecordQuery::of(query_.id)
                                                   : RecordQuery{.key = image, .extra = RecordQuery::Extra::body};
  RecordReader::add_to(session, query, records_read_.size());
  records_read_.push_back(image);
}

void SearchRun::on_hits(dht::ReadSession& session, Findings& findings, const index::Nearest& answer) {
  findings.add(answer.hits(), answer.background);
  for (const index::Hit& hit : findings.hits) {
    if (early_reads_ == kMaxEarlyReads || findings.distinction(hit) < kClearDistinction) {
      return;
    }
    Image& image = images_[hit.image];
    if (image.standing == Standing::unread && ++image.clear_hits == kClearHits) {
      ++early_reads_;
      read_record(session, hit.image);
    }
  }
}

void SearchRun::on_record(dht::Key image, std::optional<Record> record) {
  Image& known = images_[image];
  if (!record) {
    known.standing = Standing::unreadable;
    return;
  }
  if (!record->live()) {
    known.standing = Standing::removed;
    known.cleaned_at = record->cleaned_at;
    return;
  }
  std::erase_if(record->listings,
                [this](const Listing& listing) { return listing.publisher == options_.exclude_publisher; });
  if (!record->live()) {
    known.standing = Standing::excluded;
    return;
  }
  known.standing = verdicts_.add(std::move(*record)) ? Standing::convincing : Standing::unlike;
}

SearchRun::Standing SearchRun::standing_of(dht::Key image) const {
  const auto found = images_.find(image);
  return found == images_.end() ? Standing::unread : found->second.standing;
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
  answer.unverified = static_cast<uint32_t>(
      std::ranges::count_if(images_, [](const auto& image) { return image.second.standing == Standing::unreadable; }));

  for (const Candidate& candidate : candidates) {
    if (standing_of(candidate.image) == Standing::convincing) {
      verdicts_.set_distinct_votes(candidate.image, candidate.distinct_votes);
    }
  }
  answer.results = std::move(verdicts_).results();
  std::erase_if(answer.results, [this](const SearchResult& result) { return result.score < options_.min_score; });
  answer.results.resize(std::min(answer.results.size(), options_.k));
  return answer;
}

std::vector<Leftovers> SearchRun::leftovers() const {
  std::map<dht::Key, Leftovers> by_image;
  if (std::ranges::any_of(images_, [](const auto& image) { return image.second.cleaned_at != dht::Version::none; })) {
    for (size_t i = 0; i < findings_.size(); ++i) {
      const Findings& found = findings_[i];
      for (const index::Hit& hit : found.hits) {
        const auto image = images_.find(hit.image);
        if (image != images_.end() && hit.version < image->second.cleaned_at) {
          by_image.try_emplace(hit.image, Leftovers{.image = hit.image, .cleaned_at = image->second.cleaned_at})
              .first->second.postings.push_back(
                  {hit.ordinal, query_.body.codes[found.descriptor], asked_[i].place.word});
        }
      }
    }
  }
  std::vector<Leftovers> all;
  all.reserve(by_image.size());
  for (auto& [image, leftovers] : by_image) {
    all.push_back(std::move(leftovers));
  }
  return all;
}

}  // namespace mosaic::search
