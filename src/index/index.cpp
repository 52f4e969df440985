#include "index/index.h"

#include <set>
#include <utility>

#include "index/postings/auditor.h"
#include "index/postings/lookup_service.h"
#include "index/postings/overruled_publishes.h"
#include "index/postings/posting_writer.h"
#include "index/upkeep/census.h"
#include "index/upkeep/handovers.h"
#include "index/upkeep/word_planner.h"
#include "index/vocabulary/shared_vocabulary.h"

namespace mosaic::index {

struct Index::Parts {
  Parts(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, const IndexOptions& options)
      : store(store),
        vocabulary(runtime.disk, dht.gossip()),
        traffic(runtime.clock.now()),
        lookup_service(dht.reads(), store, vocabulary.known(), traffic, is_mending),
        auditor(runtime.clock, dht, store, vocabulary.known()),
        writer(runtime, dht, vocabulary),
        handovers(runtime, dht, store, vocabulary, writer, is_mending, options.handover_postings_per_second),
        census(runtime.clock, rpc, dht, store, traffic, handovers),
        word_planner(runtime, {dht, store, vocabulary.known(), writer, handovers, traffic, census}, options) {
    vocabulary.on_heir([&reads = dht.reads()](Word heir) { reads.note_handover(heir); });
  }

  storage::DiskStore& store;
  IsMending is_mending = [](Word /*word*/) { return false; };
  Delegate delegate;
  SharedVocabulary vocabulary;
  TrafficMeter traffic;
  LookupService lookup_service;
  Auditor auditor;
  PostingWriter writer;
  Handovers handovers;
  Census census;
  WordPlanner word_planner;
};

Index::Index(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, IndexOptions options)
    : parts_(std::make_unique<Parts>(runtime, rpc, dht, store, options)) {
  refuse_overruled_publishes(dht, store);
}

Index::~Index() = default;

const Vocabulary& Index::vocabulary() const { return parts_->vocabulary.known(); }

Lender<Vocabulary>::Loan Index::lend_vocabulary() const { return parts_->vocabulary.lend(); }

SharedVocabulary& Index::shared_vocabulary() { return parts_->vocabulary; }

Task<bool> Index::save(dht::Key image, dht::Version version, const std::vector<storage::PostingValue>& values,
                       const Filing& filing, dht::WriteOptions options) {
  if (parts_->delegate) {
    return parts_->delegate(image, version, options.deadline);
  }
  std::vector<RoutedPosting> postings;
  postings.reserve(values.size());
  for (const storage::PostingValue& value : values) {
    const auto ordinal = static_cast<uint16_t>(postings.size());
    postings.push_back({{{image, ordinal}, version, value}, value.code, filing.word_of(ordinal)});
  }
  return parts_->writer.write(std::move(postings), options);
}

void Index::save_through(Delegate delegate) { parts_->delegate = std::move(delegate); }

Task<bool> Index::erase(dht::Key image, dht::Version version, const std::vector<vision::Code>& codes,
                        const Filing& filing, dht::WriteOptions options) {
  std::vector<FoundPosting> found;
  found.reserve(codes.size());
  for (uint16_t ordinal = 0; const vision::Code& code : codes) {
    for (const Word word : vocabulary().words_of_posting(code, image, filing.word_of(ordinal))) {
      found.push_back({ordinal, code, word});
    }
    ++ordinal;
  }
  return erase_found(image, version, std::move(found), options);
}

Task<bool> Index::erase_found(dht::Key image, dht::Version version, std::vector<FoundPosting> found,
                              dht::WriteOptions options) {
  std::vector<RoutedPosting> postings;
  postings.reserve(found.size());
  for (const FoundPosting& posting : found) {
    postings.push_back({{{image, posting.ordinal}, version, std::nullopt}, posting.near, posting.word});
  }
  co_return co_await parts_->writer.write(std::move(postings), options);
}

Task<std::optional<Audit>> Index::audit(dht::Key image, std::vector<vision::Code> codes, Filing filing, Time deadline) {
  return parts_->auditor.audit(image, std::move(codes), std::move(filing), deadline);
}

void Index::set_mending(IsMending is_mending) { parts_->is_mending = std::move(is_mending); }

Task<std::optional<size_t>> Index::save_lacking(std::vector<WantedPosting> wanted, dht::WriteOptions options) {
  const std::optional<std::vector<WantedPosting>> lacking =
      co_await parts_->auditor.find_lacking(std::move(wanted), options);
  if (!lacking) {
    co_return std::nullopt;
  }
  std::vector<RoutedPosting> postings;
  postings.reserve(lacking->size());
  for (const WantedPosting& one : *lacking) {
    postings.push_back({one.posting, one.posting.value.value().code, one.word});
  }
  if (!co_await parts_->writer.write(std::move(postings), options)) {
    co_return std::nullopt;
  }
  co_return lacking->size();
}

std::vector<Succession> Index::successions(Word first, Word last, size_t count) const {
  std::set<Word> words = parts_->vocabulary.retired_between(first, last);
  parts_->store.scan_names(storage::kEndingName.front(), first, last, [&words](const dht::Entry& ending) {
    words.insert(ending.key);
    return true;
  });
  std::vector<Succession> all;
  for (auto word = words.begin(); word != words.end() && all.size() < count; ++word) {
    std::set<Word> successors;
    const auto follow = [&successors](const Plan& plan) {
      for (size_t i = 0; i < plan.fanout(); ++i) {
        successors.insert(plan.successor(i));
      }
    };
    if (const std::optional<Ending> ending = stored_ending(parts_->store, *word)) {
      follow(ending->plan);
    }
    if (const Plan* retirement = vocabulary().unchecked_retirement_of(*word)) {
      follow(*retirement);
    }
    for (const Plan* plan : vocabulary().plans_of(*word)) {
      follow(*plan);
    }
    all.push_back({*word, {successors.begin(), successors.end()}});
  }
  return all;
}

IndexStatus Index::status() const {
  const Vocabulary& known = vocabulary();
  return {
      .words = known.word_count(),
      .digest = known.digest(),
      .splits = known.count(Rule::split),
      .merges = known.count(Rule::merge),
      .stripes = known.count(Rule::stripe),
      .in_progress = ending_words(parts_->store).size(),
      .split_at = static_cast<uint64_t>(parts_->word_planner.limits().most.postings),
      .postings_handed_over = parts_->handovers.postings_copied(),
  };
}

Task<WordsReport> Index::report_words(size_t count, Time deadline) { return parts_->census.report(count, deadline); }

Task<bool> Index::propose(std::vector<Plan> plans, Time deadline) {
  return parts_->writer.propose(std::move(plans), deadline);
}

}  // namespace mosaic::index
