#include "index/lookup_service.h"

#include <algorithm>

#include "index/lookup_wire.h"
#include "index/services.h"

namespace mosaic::index {
namespace {

// Bounds the answers that wait in memory, at up to 8 KB each.
constexpr size_t kMaxPrepared = 128;

}  // namespace

LookupService::LookupService(dht::Reads& reads, DiskStore& store, TrafficMeter& traffic)
    : store_(store), traffic_(traffic) {
  reads.serve(kLookupService, {.answer = [this](Word word, std::string_view question,
                                                std::string& out) { answer(word, question, out); },
                               .prepare = [this](std::span<const dht::Question> questions) { prepare(questions); }});
}

void LookupService::prepare(std::span<const dht::Question> questions) {
  prepared_.clear();
  next_prepared_ = 0;
  for (const dht::Question& question : questions.first(std::min(questions.size(), kMaxPrepared))) {
    if (const std::optional<Lookup> lookup = parse_question(question.key, question.bytes)) {
      prepared_.push_back(*lookup);
    }
  }
  answers_.resize(std::max(answers_.size(), prepared_.size()));
  store_.look_up(prepared_, std::span(answers_).first(prepared_.size()));
}

void LookupService::answer(Word word, std::string_view question, std::string& out) {
  const std::optional<Lookup> lookup = parse_question(word, question);
  if (!lookup) {
    return;
  }
  traffic_.count(word, lookup->code);
  // The fate is read after the list, so that a list which has been deleted is never taken for an empty one.
  const auto reply = [&](const Nearest& nearest) {
    append_answer(out, nearest, lookup->code, stored_fate(store_, word));
  };
  if (next_prepared_ < prepared_.size() && prepared_[next_prepared_] == *lookup) {
    reply(answers_[next_prepared_++]);
  } else {
    reply(store_.look_up(*lookup));
  }
}

}  // namespace mosaic::index
