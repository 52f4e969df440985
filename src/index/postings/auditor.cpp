#include "index/postings/auditor.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "dht/config.h"
#include "dht/reads/reads.h"
#include "index/index.pb.h"
#include "index/postings/ending.h"
#include "index/services.h"

namespace mosaic::index {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kPause = 50ms;
// An audit takes ten times the messages of a search, so it asks about a few words at a time. One of very many words
// asks about more, to finish in so many round trips.
constexpr size_t kWordsAtOnce = 32;
constexpr size_t kMostRoundTrips = 16;

using Answers = std::vector<std::pair<dht::PeerInfo, wire::AuditAnswer>>;
using Ordinals = std::set<uint32_t>;

// The best found for one posting. During a handover it may be in the word, in the successor or in both.
struct Found {
  size_t copies = 0;
  size_t machines = 0;
};

struct WordAudit {
  Word word{};
  Ordinals ordinals;
  // For each ordinal, the machine of every holder that stores it.
  std::map<uint32_t, std::multiset<uint32_t>> machines;
  // The ending that has got furthest.
  std::optional<Ending> ending;
};

// One audit's questions to the holders.
class Inquiry {
 public:
  Inquiry(Clock& clock, dht::Reads& reads, dht::Key image, Time deadline)
      : clock_(clock),
        reads_(reads),
        image_(image),
        deadline_(deadline),
        patience_(std::min(deadline, clock.now() + kPatience)) {}

  // Fills in the answers. False if some word's copies could not be counted.
  Task<bool> ask_about(std::span<WordAudit> words) {
    unasked_ = words;
    std::vector<Task<bool>> lanes;
    while (lanes.size() < std::max(kWordsAtOnce, words.size() / kMostRoundTrips)) {
      lanes.push_back(run_lane());
    }
    co_return std::ranges::all_of(co_await when_all(clock_, std::move(lanes)), std::identity());
  }

 private:
  Task<bool> run_lane() {
    while (!unasked_.empty()) {
      WordAudit& next = unasked_.front();
      unasked_ = unasked_.subspan(1);
      if (!co_await audit_word(next)) {
        unasked_ = {};
        co_return false;
      }
    }
    co_return true;
  }

  // Silence is not a lack of copies: holders fall silent under load, while they fill, and between epochs. So too
  // few answers count only if they are from all the holders that there are, and three only if the fourth stays silent.
  Task<std::optional<Answers>> ask_holders(Word word, std::string question) {
    while (true) {
      const Time asked_at = clock_.now();
      const std::vector<dht::HolderAnswer> replies = co_await reads_.read_all(kAuditService, word, question, deadline_);
      Answers answers;
      size_t holders = std::max<size_t>(replies.size(), 1);
      bool may_yet_answer = false;
      for (const auto& [holder, bytes] : replies) {
        if (wire::AuditAnswer answer; bytes && answer.ParseFromString(*bytes)) {
          holders = std::max<size_t>(holders, answer.holders());
          answers.emplace_back(holder, std::move(answer));
          silent_since_.erase(holder.id);
        } else {
          may_yet_answer |= clock_.now() < silent_since_.try_emplace(holder.id, asked_at).first->second + kPatience;
        }
      }
      if (answers.size() >= (may_yet_answer ? dht::kHolders : dht::kMinCopies)) {
        co_return answers;
      }
      if (clock_.now() + kPause >= (answers.size() < dht::kMinCopies ? patience_ : deadline_)) {
        co_return answers.size() < holders ? std::nullopt : std::optional(std::move(answers));
      }
      co_await Sleep(clock_, kPause);
    }
  }

  Task<bool> audit_word(WordAudit& audit) {
    wire::AuditQuestion question;
    question.set_image(static_cast<uint64_t>(image_));
    question.mutable_ordinals()->Add(audit.ordinals.begin(), audit.ordinals.end());
    const auto answers = co_await ask_holders(audit.word, question.SerializeAsString());
    if (!answers) {
      co_return false;
    }
    for (const auto& [holder, answer] : *answers) {
      for (const uint32_t ordinal : answer.stored_ordinals()) {
        audit.machines[ordinal].insert(holder.machine);
      }
      if (std::optional<Ending> ending = Ending::parse(answer.ending());
          ending && (!audit.ending || ending->phase > audit.ending->phase)) {
        audit.ending = std::move(ending);
      }
    }
    co_return true;
  }

  Clock& clock_;
  dht::Reads& reads_;
  const dht::Key image_;
  const Time deadline_;
  const Time patience_;
  std::span<WordAudit> unasked_;
  std::map<dht::PeerId, Time> silent_since_;
};

}  // namespace

Auditor::Auditor(Clock& clock, dht::Dht& dht, storage::DiskStore& store, const Vocabulary& vocabulary)
    : clock_(clock), dht_(dht), store_(store), vocabulary_(vocabulary) {
  dht_.reads().serve(kAuditService, {.answer = [this](Word word, std::string_view question, std::string& out) {
                       answer(word, question, out);
                     }});
}

Task<std::optional<Audit>> Auditor::audit(dht::Key image, std::vector<vision::Code> codes, Filing filing,
                                          Time deadline) {
  const dht::Ticket ticket = co_await dht_.admission().admit_write(deadline);
  if (!ticket) {
    co_return std::nullopt;
  }
  std::vector<Found> found(codes.size());
  std::map<Word, Ordinals> open;
  const auto seek_under = [&](Word from, uint32_t ordinal) {
    for (const Word word : vocabulary_.words_of_posting(codes[ordinal], image, from)) {
      open[word].insert(ordinal);
    }
  };
  for (uint32_t ordinal = 0; ordinal < codes.size(); ++ordinal) {
    seek_under(filing.word_of(ordinal), ordinal);
  }
  Inquiry inquiry(clock_, dht_.reads(), image, deadline);
  while (!open.empty()) {
    std::vector<WordAudit> audits;
    for (auto& [word, ordinals] : std::exchange(open, {})) {
      audits.push_back({.word = word, .ordinals = std::move(ordinals)});
    }
    if (!co_await inquiry.ask_about(audits)) {
      co_return std::nullopt;
    }
    for (WordAudit& audit : audits) {
      for (const uint32_t ordinal : audit.ordinals) {
        const std::multiset<uint32_t>& machines = audit.machines[ordinal];
        found[ordinal].copies = std::max(found[ordinal].copies, machines.size());
        found[ordinal].machines = std::max(found[ordinal].machines, std::set(machines.begin(), machines.end()).size());
        if (audit.ending) {
          seek_under(audit.ending->plan.successor_for(codes[ordinal], image), ordinal);
        }
      }
    }
  }
  if (found.empty()) {
    co_return Audit{};
  }
  co_return Audit{found.size(), std::ranges::min(found, {}, &Found::copies).copies,
                  std::ranges::min(found, {}, &Found::machines).machines};
}

Task<std::optional<std::vector<WantedPosting>>> Auditor::find_lacking(std::vector<WantedPosting> wanted,
                                                                      dht::WriteOptions options) {
  std::vector<WantedPosting> lacking;
  while (!wanted.empty()) {
    if (clock_.now() >= options.deadline || (options.is_wanted && !options.is_wanted())) {
      co_return std::nullopt;
    }
    wanted = co_await ask_once(std::move(wanted), &lacking, std::min(options.deadline, clock_.now() + kPatience));
    co_await Sleep(clock_, wanted.empty() ? 0s : kPause);
  }
  co_return lacking;
}

Task<std::vector<WantedPosting>> Auditor::ask_once(std::vector<WantedPosting> wanted,
                                                   std::vector<WantedPosting>* lacking, Time deadline) {
  std::vector<std::span<WantedPosting>> asked;
  std::vector<WantedPosting> open;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t tag, std::optional<std::string_view> bytes) {
    wire::AuditAnswer answer;
    const bool is_answered = bytes && answer.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()));
    const std::optional<Ending> ending = Ending::parse(answer.ending());
    for (WantedPosting& one : asked[tag]) {
      if (!is_answered) {
        open.push_back(one);
      } else if (ending && ending->phase != Phase::proposed) {
        const vision::Code& code = one.posting.value.value().code;
        const dht::Key image = one.posting.id.image;
        one.word = vocabulary_.word_for(code, image, ending->plan.successor_for(code, image));
        open.push_back(one);
      } else if (std::ranges::count(answer.stored_ordinals(), one.posting.id.ordinal) == 0) {
        lacking->push_back(one);
      } else if (ending) {
        // It may be frozen already. At its old version a posting takes no room where it is stored.
        one.posting.version = one.since;
        lacking->push_back(one);
      }
    }
  });
  // One question covers an image's postings in one word.
  const auto subject = [](const WantedPosting& one) { return std::tuple(one.word, one.posting.id.image, one.since); };
  std::ranges::sort(wanted, {}, subject);
  for (auto first = wanted.begin(); first != wanted.end(); first += std::ssize(asked.back())) {
    wire::AuditQuestion question;
    question.set_image(static_cast<uint64_t>(first->posting.id.image));
    question.set_since(static_cast<uint64_t>(first->since));
    for (const WantedPosting& one :
         asked.emplace_back(first, std::ranges::upper_bound(wanted, subject(*first), {}, subject))) {
      question.add_ordinals(one.posting.id.ordinal);
    }
    session.add(kAuditService, first->word, question.SerializeAsString(), asked.size() - 1);
  }
  co_await session.finish();
  co_return open;
}

void Auditor::answer(Word word, std::string_view question, std::string& out) {
  wire::AuditQuestion asked;
  wire::AuditAnswer answer;
  if (!asked.ParseFromArray(question.data(), static_cast<int>(question.size()))) {
    return;
  }
  for (const uint32_t ordinal : asked.ordinals()) {
    const std::optional<storage::Posting> posting =
        store_.find_posting(word, {dht::Key{asked.image()}, static_cast<uint16_t>(ordinal)});
    if (posting && posting->value && posting->version >= dht::Version{asked.since()}) {
      answer.add_stored_ordinals(ordinal);
    }
  }
  if (const std::optional<Ending> ending = stored_ending(store_, word)) {
    answer.set_ending(ending->bytes());
  }
  answer.set_holders(dht_.holder_count(word));
  answer.AppendToString(&out);
}

}  // namespace mosaic::index
