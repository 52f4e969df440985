#include "search/query/search_run.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <utility>

#include "index/vocabulary/word_guesses.h"
#include "search/query/closer_look.h"
#include "search/query/probes.h"

namespace mosaic::search {
namespace {

// A round may take this share of the time left, so that a silent holder leaves time to read records.
constexpr int kRoundSharePercent = 70;

// Of a record with the query, for a few hundred descriptors each.
constexpr Duration kComparisonTime = 100us;
constexpr float kLeastChanceOfRoll = 0.15F;
// Few ordinary searches read more.
constexpr size_t kBytesOfASearch = size_t{128} * 1024;
// So that no one search shuts the door.
constexpr size_t kMostFurtherTickets = 16;
// So many records of pictures fit one message.
constexpr size_t kRecordsInReply = 12;
// After so many, the further images that the filter leaves out are taken for more of the same, and not compared.
constexpr size_t kExcludedBeforeSieving = 4;

}  // namespace

SearchRun::SearchRun(Runtime& runtime, dht::Admission& admission, dht::Reads& reads, index::Index& index,
                     PreparedQuery query, const SearchOptions& options, dht::ReadProof* proof)
    : clock_(runtime.clock),
      spare_cores_(runtime.spare_cores),
      admission_(admission),
      reads_(reads),
      proof_(proof),
      index_(index),
      shared_query_(std::make_shared<QueryImage>(std::move(query.image))),
      options_(options),
      shortlist_(options.k, options.exhaustive, query.budget.reads_widely) {
  std::vector<PlacedDescriptor> chosen = descriptors_of(query.plan);
  findings_.reserve(chosen.size());
  asked_.reserve(chosen.size());
  for (PlacedDescriptor& descriptor : chosen) {
    findings_.push_back(
        {.descriptor = descriptor.position, .wanted_hits = kFirstHits, .seeks_relatives = options_.related});
    asked_.push_back(
        {.words = std::move(descriptor.words), .effort = query.budget.effort_at(asked_.size(), chosen.size())});
  }
  if (options_.related) {
    neighbourhoods_.emplace(query_.body.codes.size(), index_.vocabulary().rough_word_count());
  }
}

SearchRun::Flight::Flight(SearchRun& run, Time deadline)
    : session(run.reads_, deadline, std::bind_front(&SearchRun::on_read, &run), run.proof_),
      lookups(run.index_, session,
              [this, &run](uint32_t lookup, const storage::Nearest* answer) { run.on_lookup(owners[lookup], answer); }),
      deadline(deadline),
      takes_more_until(deadline - ((deadline - run.clock_.now()) * 2 / 3)) {}

Task<Outcome<SearchAnswer>> SearchRun::answer(Time deadline) {
  deadline_ = deadline;
  Round round = first_round();
  bool is_first = true;
  // Each round reads new records or widens lookups, and there are only so many hits, so this ends.
  do {
    const Time now = clock_.now();
    const bool leads_to_reads = !round.lookups.empty() || !round.calls.empty() || round.twins;
    co_await run(std::move(round), leads_to_reads ? now + ((deadline - now) * kRoundSharePercent / 100) : deadline);
    if (std::exchange(is_first, false) && TwinSearch::is_needed(query_, findings_)) {
      twins_.emplace(query_, index_.vocabulary());
    }
    round = next_round();
    if (round.empty() && demote_similar()) {
      round = next_round();
    }
    if (round.empty()) {
      round = round_behind_edits();
    }
  } while (!round.empty() && clock_.now() < deadline);
  // Whatever is still to do may hide a result, so the answer must show it.
  round.records.insert(round.records.end(), round.probes.begin(), round.probes.end());
  for (const dht::Key image : round.records) {
    shortlist_.set_standing(image, Standing::unreadable);
  }
  co_return conclude(!round.calls.empty());
}

std::span<const Candidate> SearchRun::candidates() {
  if (shortlist_.mark_overlays(findings_) || !candidates_) {
    candidates_ = count_votes(findings_, query_.body.keypoints, Shortlist::kFaintVotes);
  }
  return *candidates_;
}

SearchRun::Round SearchRun::first_round() const {
  Round round{.lookups = std::vector<size_t>(findings_.size()), .records = {query_.id.key}};
  std::iota(round.lookups.begin(), round.lookups.end(), 0);
  return round;
}

SearchRun::Round SearchRun::next_round() {
  Round round = round_for_twins();
  if (round.empty()) {
    round = round_for_crowd();
    if (!round.empty() || crowd_.has_given_up()) {
      return round;
    }
  }
  if (round.records.empty()) {
    round.records = shortlist_.worth_reading(candidates(), findings_);
  }
  std::ranges::copy(std::exchange(overdue_, {}), std::back_inserter(round.records));
  for (const dht::Key image : round.records) {
    shortlist_.set_standing(image, Standing::reading);
  }
  if (round.empty() || (!twins_ && !shortlist_.expects_enough(candidates()))) {
    round.probes = shortlist_.take_probes(findings_);
    round.lookups = shortlist_.worth_widening(findings_);
  }
  return round;
}

void SearchRun::note_distinct_votes() {
  for (const Candidate& candidate : candidates()) {
    if (shortlist_.standing(candidate.image) != Standing::unread) {
      verdicts_.set_distinct_votes(candidate.image, candidate.distinct_votes);
    }
  }
}

std::vector<dht::Key> SearchRun::copies() {
  note_distinct_votes();
  return verdicts_.copies();
}

bool SearchRun::demote_similar() { return shortlist_.has_enough() && shortlist_.demote_all_but(copies()); }

SearchRun::Round SearchRun::round_for_twins() const {
  if (!twins_ || !twins_->page().empty()) {
    return {.twins = twins_.has_value()};
  }
  Round round;
  std::ranges::copy_if(twins_->candidates(), std::back_inserter(round.records),
                       [this](dht::Key image) { return shortlist_.standing(image) == Standing::unread; });
  return round;
}

SearchRun::Round SearchRun::round_for_crowd() {
  const bool is_decided = verdicts_.count_unbeatable() >= options_.k || options_.min_score >= kScoreOfIdenticalPart;
  Crowd::Step step = is_decided ? Crowd::Step() : crowd_.next();
  Round round{.records = std::move(step.to_read), .calls = std::move(step.calls)};
  // The withheld send no bodies.
  reads_many_bodies_ =
      round.records.size() > kRecordsInReply && shortlist_.count_withheld() <= shortlist_.count(Standing::convincing);
  return round;
}

SearchRun::Round SearchRun::round_behind_edits() {
  const bool may_probe = query_.body.keypoints.empty() && shortlist_.has_probes_left();
  if (!(may_probe || kin_.has_two()) || crowd_.has_given_up() || !copies().empty()) {
    return {};
  }
  Round round{.calls = crowd_.look_behind(kin_).calls};
  if (round.empty() && may_probe) {
    round.probes = shortlist_.take_probes(findings_, /*is_last_resort=*/true);
  }
  return round;
}

Task<> SearchRun::run(Round round, Time deadline) {
  flight_ = std::make_unique<Flight>(*this, deadline);
  flight_->session.time_with(options_.stopwatch);
  if (!round.lookups.empty()) {
    flight_->session.when_nearly_done([this] { send_ahead(); });
    flight_->session.when_late([this] { send_ahead(); });
  }
  send(round);
  co_await flight_->session.finish();
  for (dht::ReadSession& session : flight_->crowd_sessions) {
    co_await session.finish();
  }
  flight_.reset();
  if (twins_) {
    twins_->turn_page();
  }
  for (Future<>& comparison : comparisons_) {
    co_await comparison;
  }
  comparisons_.clear();
}

void SearchRun::send(const Round& round) {
  for (const dht::Key image : round.records) {
    read_record(image);
  }
  if (!round.probes.empty()) {
    const bool reads_whole = options_.exhaustive || shortlist_.has_probe_paid();
    const ProbeSamples samples(reads_whole ? std::span<const Findings>() : findings_, query_.body.codes);
    for (const dht::Key image : round.probes) {
      read_record(image, samples.sample_for(image));
    }
  }
  if (round.twins && twins_) {
    for (const storage::Lookup& lookup : twins_->page()) {
      flight_->owners.push_back(kOfTwins);
      flight_->lookups.add(lookup);
    }
  }
  size_t words = flight_->owners.size();
  for (const size_t position : round.lookups) {
    words += asked_[position].words.size();
  }
  flight_->owners.reserve(words);
  flight_->lookups.reserve(words);
  for (const size_t position : round.lookups) {
    look_up(position);
  }
  for (const Crowd::Call& call : round.calls) {
    call_roll(call);
  }
}

void SearchRun::call_roll(const Crowd::Call& call) {
  const vision::Code& code = query_.body.codes[findings_[call.position].descriptor];
  // A crowd spreads over borders that a lookup has no budget to cross.
  const index::WordGuesses guesses(index_.vocabulary(), {&code, 1}, {&kLeastChanceOfRoll, 1});
  for (const index::WordGuess& guess : guesses.of(0)) {
    if (guess.own || !guess.striped) {
      flight_->owners.push_back(kOfCalls + call.number);
      flight_->lookups.add({.word = guess.word, .code = code, .roll = call.roll});
    }
  }
}

void SearchRun::send_ahead() {
  // Twins are asked for once this flight has ended, so nothing may prolong it.
  if (clock_.now() >= flight_->takes_more_until || (!twins_ && TwinSearch::is_needed(query_, findings_))) {
    return;
  }
  send({.records = shortlist_.worth_reading(candidates(), findings_)});
  const bool has_all = flight_->lookups_ended == flight_->owners.size();
  if (!shortlist_.expects_enough(candidates())) {
    send({.lookups = has_all ? shortlist_.worth_widening(findings_) : std::vector<size_t>(),
          .probes = shortlist_.take_probes(findings_)});
  }
}

void SearchRun::look_up(size_t position) {
  Findings& found = findings_[position];
  Asked& asked = asked_[position];
  if (std::exchange(asked.sent, true)) {
    found.wanted_hits = shortlist_.widened_hits(found);
  }
  const size_t hits = std::max<size_t>(found.wanted_hits, neighbourhoods_ ? neighbourhoods_->wanted_hits() : 0);
  const uint8_t slices = found.wanted_hits > storage::kMaxHits ? storage::kSlices : 1;
  for (const index::Word word : asked.words) {
    for (uint8_t slice = 0; slice < slices; ++slice) {
      flight_->owners.push_back(position);
      flight_->lookups.add({.word = word,
                            .code = query_.body.codes[found.descriptor],
                            .wanted_hits = static_cast<uint8_t>(std::min<size_t>(hits, storage::kMaxHits)),
                            .effort = asked.effort,
                            .slice = slices > 1 ? std::optional(slice) : std::nullopt});
    }
  }
}

void SearchRun::read_record(dht::Key image, CodeSample sample) {
  shortlist_.set_standing(image, Standing::reading);
  RecordQuery query = image == query_.id.key
                          ? RecordQuery::of(query_.id)
                          : RecordQuery{.key = image, .extra = RecordQuery::Extra::body, .sample = std::move(sample)};
  query.filter = &options_.filter;
  query.sieves = excluded_matches_ >= kExcludedBeforeSieving;
  RecordReader::add_to(session_for_record(), query, records_read_.size());
  records_read_.push_back(image);
}

dht::ReadSession& SearchRun::session_for_record() {
  if (!reads_many_bodies_) {
    return flight_->session;
  }
  std::list<dht::ReadSession>& sessions = flight_->crowd_sessions;
  if (sessions.empty() || records_read_.size() % kRecordsInReply == 0) {
    sessions.emplace_back(reads_, flight_->deadline, std::bind_front(&SearchRun::on_read, this), proof_);
  }
  return sessions.back();
}

void SearchRun::on_read(uint64_t tag, std::optional<std::string_view> answer) {
  bytes_read_ += answer.value_or("").size();
  if (further_tickets_.size() < std::min(bytes_read_ / kBytesOfASearch, kMostFurtherTickets)) {
    further_tickets_.push_back(admission_.count_further_search());
  }
  if (index::Lookups::owns(tag)) {
    flight_->lookups.on_read(tag, answer);
  } else {
    const dht::Key image = records_read_[tag];
    shortlist_.set_standing(image, take_record(image, RecordReader::parse(answer)));
    if (!answer && image != query_.id.key && clock_.now() >= flight_->deadline) {
      overdue_.push_back(image);
    }
  }
}

void SearchRun::on_lookup(size_t owner, const storage::Nearest* answer) {
  const bool is_last = ++flight_->lookups_ended == flight_->owners.size();
  if (owner == kOfTwins && twins_) {
    twins_->add(answer);
    return;
  }
  const bool is_call = owner >= kOfCalls;
  Asked& asked = asked_[is_call ? crowd_.position_of(owner - kOfCalls) : owner];
  if (answer == nullptr) {
    asked.failed = true;
    return;
  }
  asked.cut_short = asked.cut_short || answer->is_cut_short;
  if (is_call) {
    crowd_.add(owner - kOfCalls, answer->roll);
    return;
  }
  candidates_.reset();
  Findings& found = findings_[owner];
  found.add(answer->hits(), answer->background);
  if (neighbourhoods_) {
    neighbourhoods_->add(found.descriptor, answer->hits());
  }
  for (const dht::Key image : shortlist_.obvious_after(found)) {
    read_record(image);
  }
  if (is_last) {
    send_ahead();
    // Guesses must not build on guesses.
    flight_->takes_more_until = Time::min();
  }
}

Standing SearchRun::take_record(dht::Key image, std::optional<Record> record) {
  if (!record) {
    return Standing::unreadable;
  }
  // Whether or not it could be returned, it is no copy, and so it tells of no crowd.
  if (record->lacks_the_sample) {
    return Standing::unread;
  }
  if (!record->live()) {
    if (record->cleaned_at != dht::Version::none) {
      cleaned_at_[image] = record->cleaned_at;
    }
    return Standing::removed;
  }
  options_.drop_excluded_listings(*record);
  if (!record->live() && !record->has_more_publishers && record->body.codes.empty()) {
    return Standing::excluded;
  }
  const Promise<> done(clock_);
  comparisons_.push_back(done.future());
  comparing_.spawn(compare(image, std::move(*record), done));
  return shortlist_.standing(image);
}

Task<> SearchRun::compare(dht::Key image, Record record, Promise<> done) {
  const Duration work = record.body.codes.empty() ? 0us : kComparisonTime;
  const int others_awaited = static_cast<int>(shortlist_.count(Standing::reading)) - 1;
  Task<std::optional<Verdicts::Compared>> comparing = spare_cores_.compute(
      &clock_, deadline_, work,
      [query = shared_query_, record = std::move(record)]() mutable {
        return Verdicts::compare(*query, std::move(record));
      },
      others_awaited * work);
  std::optional<Verdicts::Compared> compared = co_await comparing;
  shortlist_.set_standing(image, compared ? take_verdict(std::move(*compared)) : Standing::unreadable);
  done.set();
}

Standing SearchRun::take_verdict(Verdicts::Compared compared) {
  crowd_.note(compared);
  if (!compared.codes.empty()) {
    kin_.note(std::exchange(compared.codes, {}), compared.matches, total_weight(compared.matches));
  }
  if (compared.record.live() || compared.record.has_more_publishers) {
    return verdicts_.add(std::move(compared));
  }
  // Only one that could have been a result may hide another.
  const Standing standing = verdicts_.standing_of(compared);
  if (standing == Standing::unlike || (standing == Standing::overlay && options_.min_score >= kLeastCopyScore)) {
    return standing;
  }
  ++excluded_matches_;
  return Standing::excluded;
}

Outcome<SearchAnswer> SearchRun::conclude(bool has_calls_left) {
  SearchAnswer answer{.further_cost = static_cast<uint32_t>(bytes_read_ / kBytesOfASearch)};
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
  answer.unverified += has_calls_left || crowd_.is_cut_short() ? 1 : 0;

  note_distinct_votes();
  answer.results = std::move(verdicts_).results();
  keep_best(answer.results, options_);
  return answer;
}

Neighbourhoods SearchRun::take_hits() {
  Neighbourhoods hits = std::move(neighbourhoods_).value();
  // One that could not be read has made the answer partial already, and may be a copy.
  hits.leave_out([this](dht::Key image) {
    const Standing known = shortlist_.standing(image);
    return is_withheld(known) || known == Standing::unreadable;
  });
  return hits;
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
