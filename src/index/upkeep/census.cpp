#include "index/upkeep/census.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "dht/directory/directory.h"
#include "index/index.pb.h"
#include "index/services.h"

namespace mosaic::index {
namespace {

constexpr size_t kMaxListed = 1000;
constexpr uint16_t kMaxSampled = 2048;
constexpr size_t kMaxPeersAsked = 1024;
// Their answers must fit a socket's buffer.
constexpr size_t kPeersAskedAtOnce = 64;
constexpr size_t kPeersPolled = 24;
constexpr Duration kPollTimeout = 250ms;
constexpr Duration kListTimeout = 1s;

// The `count` items with the highest scores above zero, highest first.
template <typename Item, typename Score>
std::vector<Item> top(std::vector<Item> items, size_t count, Score score) {
  std::erase_if(items, [&score](const Item& item) { return score(item) <= 0; });
  std::ranges::sort(items, std::greater(), [&score](const Item& item) { return std::pair(score(item), item.word); });
  items.resize(std::min(items.size(), count));
  return items;
}

uint64_t postings_of(const WordReport& word) { return word.postings; }
double lookups_of(const WordReport& word) { return word.lookups_per_second; }

void add_view(WordReport& report, const wire::WordLoad& view) {
  report.word = Word{view.word()};
  report.postings = std::max(report.postings, view.postings());
  report.lookups_per_second = std::max(report.lookups_per_second, view.lookups_per_second());
  if (view.has_handover()) {
    report.handover = {view.handover().rule(), view.handover().cause(), view.handover().progress()};
  }
}

}  // namespace

Census::Census(Clock& clock, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, const TrafficMeter& traffic,
               const Handovers& handovers)
    : clock_(clock), rpc_(rpc), dht_(dht), store_(store), traffic_(traffic), handovers_(handovers) {
  dht_.reads().serve(kWordLoadService, {.answer = [this](Word word, std::string_view /*question*/, std::string& out) {
                       describe(word).AppendToString(&out);
                     }});
  dht_.reads().serve(kSampleService, {.answer = [this](Word word, std::string_view question, std::string& out) {
                       const std::vector<vision::Code> codes =
                           store_.sample_codes(word, std::min(ByteReader(question).read<uint16_t>(), kMaxSampled));
                       out.append(bytes_of_all(std::span(codes)));
                     }});
  rpc_.serve(kListWordsMethod, [this](const transport::Request& request) {
    if (wire::ListWords question; question.ParseFromString(request.body)) {
      request.reply(list_words(std::min<size_t>(question.count(), kMaxListed)).SerializeAsString());
    }
  });
}

wire::WordLoad Census::describe(Word word) {
  wire::WordLoad load;
  load.set_word(static_cast<uint64_t>(word));
  load.set_postings(store_.list_length(word));
  load.set_lookups_per_second(traffic_.per_second(word));
  load.set_ending(store_.version_of(word, storage::kEndingName).has_value());
  if (const std::optional<HandoverReport> handover = handovers_.report(word)) {
    load.mutable_handover()->set_rule(handover->rule);
    load.mutable_handover()->set_cause(handover->cause);
    load.mutable_handover()->set_progress(handover->progress);
  }
  return load;
}

wire::WordList Census::list_words(size_t count) {
  wire::WordList list;
  list.set_stored_postings(store_.totals().postings);
  list.set_bytes_until_full(store_.bytes_until_full());
  if (count == 0) {
    return list;
  }
  list.set_led_share(0);
  for (const dht::RangeStatus& status : dht_.status().ranges) {
    list.set_led_share(list.led_share() + (dht_.leads(status.range.first) ? std::ldexp(1.0, -status.range.depth) : 0));
  }
  std::vector<WordReport> held;
  for (const auto& [word, length] : store_.lists_in({})) {
    held.push_back({.word = word, .postings = length, .lookups_per_second = traffic_.per_second(word)});
    list.set_led_postings(list.led_postings() + (dht_.leads(word) ? length : 0));
  }
  std::vector<Word> running = handovers_.running_words();
  running.resize(std::min(running.size(), count));
  std::set<Word> listed(running.begin(), running.end());
  for (const std::vector<WordReport>& best : {top(held, count, postings_of), top(held, count, lookups_of)}) {
    for (const WordReport& report : best) {
      listed.insert(report.word);
    }
  }
  for (const Word word : listed) {
    *list.add_words() = describe(word);
  }
  return list;
}

Task<std::optional<WordLoad>> Census::load_of(Word word, Time deadline) {
  const std::vector<dht::HolderAnswer> answers = co_await dht_.reads().read_all(kWordLoadService, word, "", deadline);
  std::optional<WordLoad> most;
  for (const auto& [holder, bytes] : answers) {
    if (wire::WordLoad view; bytes && view.ParseFromString(*bytes)) {
      if (view.ending()) {
        co_return std::nullopt;
      }
      const WordLoad before = most.value_or(WordLoad{});
      most = {std::max(before.postings, static_cast<double>(view.postings())),
              std::max(before.lookups_per_second, view.lookups_per_second())};
    }
  }
  co_return most;
}

Task<std::vector<vision::Code>> Census::sample_of(Word word, uint16_t count, Time deadline) {
  const std::string answer =
      (co_await dht_.reads().read(kSampleService, word, std::string(bytes_of(count)), deadline)).value_or("");
  std::vector<vision::Code> codes(answer.size() / sizeof(vision::Code));
  std::ranges::generate(codes, [reader = ByteReader(answer)]() mutable { return reader.read<vision::Code>(); });
  co_return codes;
}

Task<std::vector<std::optional<wire::WordList>>> Census::poll(std::vector<dht::PeerInfo> peers, Duration timeout) {
  std::vector<Task<std::optional<wire::WordList>>> asking;
  asking.reserve(peers.size());
  for (const dht::PeerInfo& peer : peers) {
    asking.push_back(rpc_.ask<wire::WordList>(peer.contact(), kListWordsMethod, wire::ListWords(), timeout));
  }
  co_return co_await when_all(clock_, std::move(asking));
}

Task<std::map<dht::PeerId, uint64_t>> Census::room_at_peers(size_t count) {
  const std::vector<dht::PeerInfo> peers = dht_.directory().peers_near(dht::Key{}, count);
  const std::vector<std::optional<wire::WordList>> lists = co_await poll(peers, kListTimeout);
  std::map<dht::PeerId, uint64_t> room;
  for (size_t index = 0; index < peers.size(); ++index) {
    if (const std::optional<wire::WordList>& list = lists[index]) {
      room[peers[index].id] = list->bytes_until_full();
    }
  }
  co_return room;
}

Task<double> Census::mean_postings() {
  const std::vector<std::optional<wire::WordList>> lists =
      co_await poll(dht_.directory().random_peers(kPeersPolled), kPollTimeout);
  double postings = 0;
  double answers = 0;
  for (const std::optional<wire::WordList>& list : lists) {
    postings += list ? static_cast<double>(list->stored_postings()) : 0;
    answers += list ? 1 : 0;
  }
  co_return postings / std::max(answers, 1.0);
}

Task<WordsReport> Census::report(size_t count, Time deadline) {
  count = std::min(count, kMaxListed);
  wire::ListWords question;
  question.set_count(count);
  // From a fixed key, the same few peers of a large network would answer for everybody's reports.
  const std::vector<dht::PeerInfo> peers =
      dht_.directory().peers_near(dht::Key{static_cast<uint64_t>(dht_.self().id)}, kMaxPeersAsked);
  WordsReport report;
  std::map<Word, WordReport> seen;
  // Sums of powers of two are exact.
  double led_share = 0;
  bool is_share_known = true;
  while (report.peers_asked < peers.size() && clock_.now() < deadline) {
    std::vector<Task<std::optional<wire::WordList>>> asking;
    while (report.peers_asked < peers.size() && asking.size() < kPeersAskedAtOnce) {
      asking.push_back(
          rpc_.ask<wire::WordList>(peers[report.peers_asked++].contact(), kListWordsMethod, question, kListTimeout));
    }
    for (const std::optional<wire::WordList>& list : co_await when_all(clock_, std::move(asking))) {
      if (list) {
        ++report.peers_answered;
        report.postings += list->led_postings();
        led_share += list->led_share();
        is_share_known &= list->has_led_share();
        for (const wire::WordLoad& view : list->words()) {
          add_view(seen[Word{view.word()}], view);
        }
      }
    }
  }
  report.has_each_range_once = !is_share_known || led_share == 1;

  std::vector<WordReport> words;
  words.reserve(seen.size());
  for (auto& [word, described] : seen) {
    described.holders = dht_.directory().route(word).value_or(dht::Route{}).holders;
    words.push_back(std::move(described));
  }
  report.largest = top(words, count, postings_of);
  report.busiest = top(words, count, lookups_of);
  report.handovers = top(words, count, [](const WordReport& word) { return word.handover ? word.postings + 1 : 0; });
  co_return report;
}

}  // namespace mosaic::index
