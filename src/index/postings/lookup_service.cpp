#include "index/postings/lookup_service.h"

#include <algorithm>

#include "index/postings/ending.h"
#include "index/postings/lookup_wire.h"
#include "index/services.h"

namespace mosaic::index {
namespace {

// Bounds the answers that wait in memory, at up to 8 KB each.
constexpr size_t kMaxPrepared = 128;
constexpr Duration kLookupTime = 10us;
constexpr Duration kRollTime = 100us;

std::optional<storage::Lookup> parse_lookup(Word word, std::string_view question, const Vocabulary& vocabulary) {
  std::optional<storage::Lookup> lookup = parse_question(word, question);
  if (lookup) {
    lookup->vocabulary_words = static_cast<uint32_t>(vocabulary.rough_word_count());
  }
  return lookup;
}

void parse_lookups(std::span<const dht::Question> questions, const Vocabulary& vocabulary,
                   std::vector<storage::Lookup>& lookups) {
  lookups.clear();
  lookups.reserve(std::min(questions.size(), kMaxPrepared));
  for (const dht::Question& question : questions.first(std::min(questions.size(), kMaxPrepared))) {
    if (const std::optional<storage::Lookup> lookup = parse_lookup(question.key, question.bytes, vocabulary)) {
      lookups.push_back(*lookup);
    }
  }
}

}  // namespace

LookupService::LookupService(dht::Reads& reads, storage::DiskStore& store, const Vocabulary& vocabulary,
                             TrafficMeter& traffic, const IsMending& is_mending)
    : store_(store), vocabulary_(vocabulary), traffic_(traffic), is_mending_(is_mending) {
  dht::ReadService service{
      .answer = [this](Word word, std::string_view question, std::string& out) { answer(word, question, out); },
      .prepare = [this](std::span<const dht::Question> questions) { prepare(questions); },
      .prepare_aside = [this](std::span<const dht::Question> questions) { return prepare_aside(questions); },
      .time_for_each = kLookupTime,
      .would_wait_for_disk = [this] { return store_.would_wait_for_disk(); },
      .count = [this](const dht::Question& question) { return count(question); },
      .must_be_confirmed = true};
  reads.serve(kLookupService, service);
  service.time_for_each = kRollTime;
  reads.serve(kRollService, std::move(service));
}

void LookupService::prepare(std::span<const dht::Question> questions) {
  parse_lookups(questions, vocabulary_, prepared_);
  next_prepared_ = 0;
  told_.clear();
  were_mending_.clear();
  answers_.resize(std::max(answers_.size(), prepared_.size()));
  store_.look_up(prepared_, std::span(answers_).first(prepared_.size()));
}

Task<> LookupService::prepare_aside(std::span<const dht::Question> questions) {
  std::vector<storage::Lookup> lookups;
  parse_lookups(questions, vocabulary_, lookups);
  std::set<Word> mending;
  for (const storage::Lookup& lookup : lookups) {
    if (is_mending_(lookup.word)) {
      mending.insert(lookup.word);
    }
  }
  co_await store_.look_up_aside(lookups, &answers_);
  were_mending_ = std::move(mending);
  prepared_ = std::move(lookups);
  next_prepared_ = 0;
  told_.clear();
}

// A retired word is read only by peers that lack the news, and those reads will stop.
bool LookupService::count(const dht::Question& question) {
  const std::optional<storage::Lookup> lookup = parse_question(question.key, question.bytes);
  if (!lookup || has_retired(store_, question.key)) {
    return false;
  }
  traffic_.count(question.key, lookup->code);
  return true;
}

void LookupService::answer(Word word, std::string_view question, std::string& out) {
  const std::optional<storage::Lookup> lookup = parse_lookup(word, question, vocabulary_);
  if (!lookup) {
    return;
  }
  // The ending is read after the list, so that a list which has been deleted is never taken for an empty one.
  const auto reply = [&](const storage::Nearest& nearest) {
    // A word that `recover` has rebuilt may lack its ending, or have a plan of its own.
    const std::optional<Ending> ending = stored_ending(store_, word);
    std::vector<const Plan*> plans = vocabulary_.plans_of(word);
    if (ending && !vocabulary_.knows(ending->plan)) {
      plans.push_back(&ending->plan);
    }
    const bool is_retired = ending ? ending->phase == Phase::retired : !plans.empty();
    const bool is_mending = !is_retired && (were_mending_.contains(word) || is_mending_(word));
    append_answer(out, nearest, *lookup, plans,
                  {.with_plans = is_retired && told_.insert(word).second,
                   .keeps_list = !is_retired && !is_mending && plans.size() == 1,
                   .is_mending = is_mending});
  };
  if (next_prepared_ < prepared_.size() && prepared_[next_prepared_] == *lookup) {
    reply(answers_[next_prepared_]);
    answers_[next_prepared_++].roll = {};
  } else {
    reply(store_.look_up(*lookup));
  }
}

}  // namespace mosaic::index
