#include "index/auditor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "dht/epochs/config.h"
#include "index/fate.h"
#include "index/index.pb.h"
#include "index/services.h"

namespace mosaic::index {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kPause = 50ms;

using Ordinals = std::vector<uint32_t>;

// The best found for one posting. During a handover it may be in the word, in the successor or in both.
struct Found {
  size_t copies = 0;
  size_t machines = 0;
};

struct WordAudit {
  bool answered = false;
  // For each ordinal, the machine of every holder that stores it.
  std::map<uint32_t, std::multiset<uint32_t>> machines;
  // The fate that has got furthest.
  std::optional<Fate> fate;
};

// Holders do not answer for a moment while their range changes its epoch, and that is not a lack of copies.
Task<std::vector<dht::HolderAnswer>> ask_holders(Clock* clock, dht::Reads* reads, Word word, std::string question,
                                                 Time deadline) {
  const Time patience = std::min(deadline, clock->now() + kPatience);
  while (true) {
    std::vector<dht::HolderAnswer> answers = co_await reads->read_all(kAuditService, word, question, deadline);
    const auto answered = std::ranges::count_if(answers, [](const auto& one) { return one.answer.has_value(); });
    if (std::cmp_greater_equal(answered, dht::kMinCopies) || clock->now() + kPause >= patience) {
      co_return answers;
    }
    co_await Sleep(*clock, kPause);
  }
}

Task<WordAudit> audit_word(Clock* clock, dht::Reads* reads, Word word, dht::Key image, Ordinals ordinals,
                           Time deadline) {
  wire::AuditQuestion question;
  question.set_image(static_cast<uint64_t>(image));
  question.mutable_ordinals()->Add(ordinals.begin(), ordinals.end());
  WordAudit audit;
  const std::vector<dht::HolderAnswer> answers =
      co_await ask_holders(clock, reads, word, question.SerializeAsString(), deadline);
  for (const auto& [holder, bytes] : answers) {
    wire::AuditAnswer answer;
    if (!bytes || !answer.ParseFromString(*bytes)) {
      continue;
    }
    audit.answered = true;
    for (const uint32_t ordinal : answer.stored_ordinals()) {
      audit.machines[ordinal].insert(holder.machine);
    }
    if (std::optional<Fate> fate = Fate::parse(answer.fate());
        fate && (!audit.fate || fate->phase > audit.fate->phase)) {
      audit.fate = std::move(fate);
    }
  }
  co_return audit;
}

}  // namespace

Auditor::Auditor(Clock& clock, dht::Reads& reads, DiskStore& store, const Vocabulary& vocabulary)
    : clock_(clock), reads_(reads), store_(store), vocabulary_(vocabulary) {
  reads_.serve(kAuditService, {.answer = [this](Word word, std::string_view question, std::string& out) {
                 answer(word, question, out);
               }});
}

Task<std::optional<Audit>> Auditor::audit(dht::Key image, std::vector<vision::Code> codes, Time deadline) {
  std::vector<Found> found(codes.size());
  std::map<Word, Ordinals> open;
  for (uint32_t ordinal = 0; ordinal < codes.size(); ++ordinal) {
    open[vocabulary_.word_for(codes[ordinal], image)].push_back(ordinal);
  }
  while (!open.empty()) {
    const std::map<Word, Ordinals> asked = std::exchange(open, {});
    std::vector<Task<WordAudit>> asking;
    asking.reserve(asked.size());
    for (const auto& [word, ordinals] : asked) {
      asking.push_back(audit_word(&clock_, &reads_, word, image, ordinals, deadline));
    }
    std::vector<WordAudit> audits = co_await when_all(clock_, std::move(asking));
    auto audit = audits.begin();
    for (const auto& [word, ordinals] : asked) {
      if (!audit->answered) {
        co_return std::nullopt;
      }
      for (const uint32_t ordinal : ordinals) {
        const std::multiset<uint32_t>& machines = audit->machines[ordinal];
        found[ordinal].copies = std::max(found[ordinal].copies, machines.size());
        found[ordinal].machines = std::max(found[ordinal].machines, std::set(machines.begin(), machines.end()).size());
        if (audit->fate) {
          const Word successor = audit->fate->plan.successor_for(codes[ordinal], image);
          open[vocabulary_.word_for(codes[ordinal], image, successor)].push_back(ordinal);
        }
      }
      ++audit;
    }
  }
  if (found.empty()) {
    co_return Audit{};
  }
  co_return Audit{found.size(), std::ranges::min(found, {}, &Found::copies).copies,
                  std::ranges::min(found, {}, &Found::machines).machines};
}

void Auditor::answer(Word word, std::string_view question, std::string& out) {
  wire::AuditQuestion asked;
  wire::AuditAnswer answer;
  if (!asked.ParseFromArray(question.data(), static_cast<int>(question.size()))) {
    return;
  }
  for (const uint32_t ordinal : asked.ordinals()) {
    const std::optional<Posting> posting =
        store_.find_posting(word, {dht::Key{asked.image()}, static_cast<uint16_t>(ordinal)});
    if (posting && posting->value) {
      answer.add_stored_ordinals(ordinal);
    }
  }
  if (const std::optional<Fate> fate = stored_fate(store_, word)) {
    answer.set_fate(fate->bytes());
  }
  answer.AppendToString(&out);
}

}  // namespace mosaic::index
