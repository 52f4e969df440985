#include "search/forks/traces.h"

#include <deque>
#include <map>

#include "dht/gather.h"
#include "dht/reads/reads.h"
#include "index/postings/ending.h"
#include "search/records/layout.h"

namespace mosaic::search {
namespace {

constexpr dht::ServiceId kTraceService{26};
constexpr dht::ServiceId kListService{30};

constexpr size_t kTracesAtOnce = 512;
constexpr size_t kImagesAtOnce = 16;
constexpr size_t kMostFinishing = 32;
// Successors that are words of the network too, as those of a merge can be, go on retiring.
constexpr size_t kMostWordsFollowed = 1024;
constexpr Duration kTimeout = 10s;
constexpr Duration kRetryPause = 1s;

// The value of a trace, unless it is that of a posting's tombstone.
constexpr std::string_view kWanted = "w";
constexpr char kHas = 'y';
constexpr char kLacks = 'n';

std::optional<dht::Key> image_of(std::string_view name) {
  if (const std::optional<storage::PostingId> posting = storage::PostingName::parse(name)) {
    return posting->image;
  }
  const bool is_of_catalogue = name.starts_with(layout::kCatalogueKind) || name.starts_with(layout::kIntentKind);
  const std::optional<ImageId> id = is_of_catalogue ? layout::catalogue_image(name) : std::nullopt;
  return id ? std::optional(id->key) : std::nullopt;
}

std::string page_of_traces(storage::DiskStore& store, index::Word word, std::string_view from) {
  dht::Batch page;
  size_t seen = 0;
  store.scan(word, from, word, [&](const dht::Entry& entry) {
    add_trace(entry, page);
    return ++seen < kTracesAtOnce;
  });
  return page.bytes();
}

}  // namespace

void add_trace(const dht::Entry& entry, dht::Batch& traces) {
  if (image_of(entry.name)) {
    const bool is_tombstone = entry.name.starts_with(storage::kPostingKind) && entry.value.empty();
    traces.add({entry.key, entry.name, entry.version, is_tombstone ? std::string_view() : kWanted});
  } else if (entry.name == storage::kEndingName) {
    traces.add(entry);
  } else if (entry.name.starts_with(layout::kSummaryKind)) {
    traces.add({entry.key, entry.name, entry.version, kWanted});
  }
}

Traces::Traces(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store,
               const index::Index& index, RecoveryRepair& repair, RepairMarks& marks)
    : runtime_(runtime), rpc_(rpc), dht_(dht), index_(index), repair_(repair) {
  const auto answer = [&store, &marks](dht::Key key, std::string_view question, std::string& out) {
    // Until then the range lacks much that is on its way.
    const std::optional<Rebuild> rebuild = marks.rebuild_at(key);
    const bool is_repaired = !rebuild || marks.has_taken(RepairStep::postings, *rebuild);
    if (const std::optional<dht::Batch> traces = dht::Batch::parse(std::string(question)); traces && is_repaired) {
      for (const dht::Entry& trace : *traces) {
        out += store.version_of(key, trace.name) >= trace.version ? kHas : kLacks;
      }
    }
  };
  dht.reads().serve(kTraceService, {.answer = answer});
  const auto list = [&store](dht::Key key, std::string_view from, std::string& out) {
    out += page_of_traces(store, key, from);
  };
  dht.reads().serve(kListService, {.answer = list});
  rpc.answer<wire::FinishAgain>(
      kFinishAgain, finishing_,
      [this](transport::Contact /*from*/, wire::FinishAgain request) { return finish_here(std::move(request)); });
}

Task<> Traces::hand_in(dht::Batch traces) {
  std::set<dht::Key> unfinished;
  const std::vector<index::Plan> plans = co_await compare_all(std::move(traces), &unfinished);
  for (const index::Plan& plan : plans) {
    co_await compare_successors(plan, &unfinished);
  }
  while (!unfinished.empty()) {
    const std::vector<dht::Key> images(unfinished.begin(), unfinished.end());
    co_await dht::in_turns(runtime_.clock, images.size(), kImagesAtOnce,
                           [&](size_t i) { return ask_first_holder(images[i], &unfinished); });
    co_await Sleep(runtime_.clock, unfinished.empty() ? 0s : runtime_.random.jitter(kRetryPause));
  }
}

Task<std::vector<index::Plan>> Traces::compare_all(dht::Batch traces, std::set<dht::Key>* unfinished) {
  std::vector<index::Plan> plans;
  for (auto next = traces.begin(); next != dht::Batch::end();) {
    std::vector<dht::Entry> page;
    for (; next != dht::Batch::end() && page.size() < kTracesAtOnce; ++next) {
      if ((*next).name.starts_with(layout::kSummaryKind)) {
        // Writes that crossed the healing may have deleted its postings, or marked it done without them.
        unfinished->insert((*next).key);
      } else if ((*next).name != storage::kEndingName) {
        page.push_back(*next);
      } else if (std::optional<index::Ending> ending = index::Ending::parse((*next).value)) {
        plans.push_back(std::move(ending->plan));
      }
    }
    while (!co_await compare(page, unfinished)) {
      co_await Sleep(runtime_.clock, runtime_.random.jitter(kRetryPause));
    }
  }
  co_return plans;
}

// Lookups follow a plan whose handover has ended, on whichever side. The others are given up with the copy.
Task<> Traces::compare_successors(index::Plan plan, std::set<dht::Key>* unfinished) {
  std::set<index::Word> followed;
  for (std::deque<index::Plan> waiting{plan}; !waiting.empty() && followed.size() < kMostWordsFollowed;
       waiting.pop_front()) {
    for (size_t i = 0; i < waiting.front().fanout() && !index_.vocabulary().knows(plan); ++i) {
      if (const index::Word successor = waiting.front().successor(i); followed.insert(successor).second) {
        dht::Batch traces = co_await fetch_traces(successor, plan.word());
        const std::vector<index::Plan> further = co_await compare_all(std::move(traces), unfinished);
        waiting.insert(waiting.end(), further.begin(), further.end());
      }
    }
  }
}

Task<dht::Batch> Traces::fetch_traces(index::Word successor, index::Word word) {
  dht::Batch traces;
  for (std::string from;;) {
    std::optional<std::string> answer =
        co_await dht_.reads().read(kListService, successor, from, runtime_.clock.now() + kTimeout);
    const std::optional<dht::Batch> page = answer ? dht::Batch::parse(std::move(*answer)) : std::nullopt;
    if (!page) {
      co_await Sleep(runtime_.clock, runtime_.random.jitter(kRetryPause));
      continue;
    }
    if (page->empty()) {
      co_return traces;
    }
    for (const dht::Entry& trace : *page) {
      traces.add({word, trace.name, trace.version, trace.value});
      from = std::string(trace.name) + '\0';
    }
  }
}

Task<bool> Traces::compare(std::span<const dht::Entry> page, std::set<dht::Key>* unfinished) {
  std::map<dht::Key, dht::Batch> questions;
  for (const dht::Entry& trace : page) {
    questions[trace.key].add(trace);
  }
  size_t answered = 0;
  dht::Batch tombstones;
  const auto take_answer = [&](uint64_t key, std::optional<std::string_view> answer) {
    ByteReader verdicts(answer.value_or(""));
    for (const dht::Entry& trace : questions.at(dht::Key{key})) {
      const char verdict = verdicts.read<char>();
      answered += verdicts.ok() ? 1 : 0;
      if (verdict == kLacks && trace.value == kWanted) {
        unfinished->insert(image_of(trace.name).value_or(dht::Key{}));
      } else if (verdict == kLacks) {
        tombstones.add(trace);
      }
    }
  };
  dht::ReadSession session(dht_.reads(), runtime_.clock.now() + kTimeout, take_answer);
  for (const auto& [key, question] : questions) {
    session.add(kTraceService, key, question.bytes(), static_cast<uint64_t>(key));
  }
  co_await session.finish();
  // The record of a removed image has no codes left to find its postings by. A tombstone speaks of one posting alone,
  // so it is as safe here as one that comes late. A word that is ending refuses it, and searches delete what stays.
  if (!tombstones.empty()) {
    const dht::WriteOptions options{.deadline = runtime_.clock.now() + kTimeout, .background = true};
    if ((co_await dht_.write(std::move(tombstones), options)).status != dht::WriteResult::Status::saved) {
      co_return false;
    }
  }
  co_return answered == page.size();
}

Task<> Traces::ask_first_holder(dht::Key image, std::set<dht::Key>* unfinished) {
  wire::FinishAgain request;
  request.set_image(static_cast<uint64_t>(image));
  const std::vector<dht::PeerInfo> holders = dht_.directory().route(image).value_or(dht::Route{}).holders;
  std::optional<wire::FinishAgainReply> reply;
  if (!holders.empty()) {
    reply = co_await rpc_.ask<wire::FinishAgainReply>(holders.front().contact(), kFinishAgain, request, kTimeout);
  }
  if (reply && reply->saved()) {
    unfinished->erase(image);
  } else {
    dht_.directory().refresh_in_background(image);
  }
}

Task<wire::FinishAgainReply> Traces::finish_here(wire::FinishAgain request) {
  wire::FinishAgainReply reply;
  if (finishing_.size() <= kMostFinishing) {
    reply.set_saved(co_await repair_.finish_again(dht::Key{request.image()}));
  }
  co_return reply;
}

}  // namespace mosaic::search
