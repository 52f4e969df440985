// Fills six real stores in one process, and searches them with the product's pruning, votes and verdicts.
// See ../second-look.md. Built like border_merges.cpp, with all of the libraries. SET names a copy set.
//
//   ./second_look SEED.words FOLDER IMAGES fill
//   echo "s=250 variant=3" | ./second_look SEED.words FOLDER IMAGES
//
// Each line of input is one run. d: descriptors; f: further words, in percent; e: effort; hits; r: candidates always
// read; s, e2, r2: lookups, effort and candidates of the second look; n: hard queries; variant: which edits.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <barrier>
#include <fstream>
#include <iostream>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "index/store/disk_store.h"
#include "index/vocabulary_file.h"
#include "runtime/hash.h"
#include "runtime/real/process.h"
#include "search/query/pruning.h"
#include "search/query/shortlist.h"
#include "search/query/verdicts.h"
#include "tools/load/copy_set_file.h"
#include "vision/synthetic/generator.h"

using namespace mosaic;
using namespace mosaic::index;
constexpr size_t kStores = 6;
inline size_t store_of(Word word) { return hash64(bytes_of(word)) % kStores; }
// The low half is the image's number.
inline dht::Key key_of(uint64_t image) { return dht::Key{(hash64(bytes_of(image)) << 32) | image}; }
inline std::vector<vision::Code> codes_of(const vision::Features& f) {
  std::vector<vision::Code> codes(f.descriptors.size());
  std::ranges::transform(f.descriptors, codes.begin(), vision::encode);
  return codes;
}
inline void read_seed(const char* path, Vocabulary& vocabulary) {
  std::stringstream file;
  file << std::ifstream(path).rdbuf();
  read_vocabulary_file(file.str(), [&](Plan plan) { vocabulary.add(std::move(plan)); });
}
// Synthetic images, or the copy set that SET names.
struct Corpus {
  vision::synthetic::Generator generator;
  std::optional<tools::load::CopySetFile> collection, edits[2];
  Corpus() {
    if (const char* set = getenv("SET")) {
      collection.emplace(std::string(set) + "/collection");
      edits[0].emplace(std::string(set) + "/easy");
      edits[1].emplace(std::string(set) + "/hard");
    }
  }
  vision::Features image(uint64_t i) const { return collection ? collection->image(i) : generator.image(i); }
  size_t queries(bool hard, size_t n) const { return collection ? std::min(n, edits[hard]->size()) : n; }
  std::pair<vision::Features, uint64_t> copy(bool hard, size_t q, size_t n, size_t images, uint64_t variant) const {
    if (collection) return {edits[hard]->image(q), edits[hard]->truth(q)};
    const uint64_t i = (q * images / n + variant) % images;
    return {generator.edited_copy(i, vision::synthetic::Edit(hard), variant, i), i};
  }
};
Vocabulary vocabulary;
Corpus generator;
struct Placed {
  Word word;
  PostingId id;
  vision::Code code;
};
std::vector<Placed> made[kStores][kStores];
std::barrier barrier(kStores);
constexpr size_t kChunk = 5000;
Task<> fill(real::Process& process, size_t me, size_t images) {
  DiskStore store(process.runtime(), {.log_file_bytes = 64 << 20});
  for (size_t first = 0; first < images; first += kChunk) {
    for (auto& part : made[me]) part.clear();
    for (size_t image = first + me; image < std::min(images, first + kChunk); image += kStores) {
      uint16_t ordinal = 0;
      for (const auto& code : codes_of(generator.image(image))) {
        const Word word = vocabulary.quantize(code).word;
        made[me][store_of(word)].push_back({word, {key_of(image), ordinal++}, code});
      }
    }
    barrier.arrive_and_wait();
    std::vector<Placed> mine;
    for (auto& from : made) mine.insert(mine.end(), from[me].begin(), from[me].end());
    barrier.arrive_and_wait();
    std::ranges::sort(mine, {}, [](const Placed& p) { return std::pair(p.word, p.id); });
    for (size_t i = 0; i < mine.size();) {
      dht::Batch batch;
      for (const size_t end = std::min(i + 5000, mine.size()); i < end; ++i)
        Posting{mine[i].id, dht::Version{1}, PostingValue{.code = mine[i].code}}.add_to(batch, mine[i].word);
      check(store.apply(batch), "room");
      check(co_await store.sync(), "disk");
    }
    if (me == 0 && first % 50000 == 0) std::cerr << first << " images, " << store.totals().disk_bytes / 1e9 << " GB\n";
  }
  uint64_t written = 0;
  Clock& clock = process.runtime().clock;
  for (Time changed = clock.now(); clock.now() < changed + 12s;) {
    co_await Sleep(clock, 100ms);
    if (store.totals().bytes_written != written) written = store.totals().bytes_written, changed = clock.now();
  }
  std::cerr << store.totals().lists << " lists, " << store.totals().segments << " segments\n";
  clock.post([&process] { process.stop(); });
}
int fill_stores(char** argv) {
  std::vector<std::jthread> threads;
  for (size_t me = 0; me < kStores; ++me)
    threads.emplace_back([=] {
      real::Process process(
          {.data = fmt::format("{}/{}", argv[2], me), .listen = Address::parse("127.0.0.1:0").value()});
      TaskScope scope;
      scope.spawn(fill(process, me, std::stoul(argv[3])));
      process.run();
    });
  return 0;
}
using namespace mosaic::search;
std::vector<std::unique_ptr<DiskStore>> stores;
size_t images;
std::map<std::string, double> knobs;
double knob(const std::string& name, double usual) {
  auto at = knobs.find(name);
  return at == knobs.end() ? usual : at->second;
}
struct Tally {
  double n, top, copy, any, lookups, reads, signatures, second, rank[8], true_hits, trips;
};
uint64_t scanned() {
  uint64_t s = 0;
  if (knob("sig", 0))
    for (auto& store : stores) s += store->totals().postings_scanned;
  return s;
}

void ask(const vision::Features& features, std::optional<uint64_t> original, Tally& tally) {
  QueryImage query{.id = {dht::Key{1}, 1}, .body = {.codes = codes_of(features)}};
  const size_t words = vocabulary.rough_word_count();
  LookupBudget usual = budget_for(query.body, {}, words);
  const double percent = 2 * std::bit_width(words);
  std::vector<Findings> findings;
  std::map<uint16_t, size_t> place;
  std::set<std::pair<uint16_t, Word>> asked;
  Shortlist shortlist(10, false);
  Verdicts verdicts(query);
  std::vector<Candidate> candidates;
  const std::vector<float> promises = promises_of(query.body.codes);
  std::vector<PlacedDescriptor> chosen;
  auto look = [&](size_t descriptors, double further, int effort, bool again) {
    chosen = again ? choose_more(query.body.codes, promises, chosen, descriptors, vocabulary)
                   : choose_descriptors(query.body.codes, promises, {descriptors, size_t(descriptors * further / 100)},
                                        vocabulary);
    for (size_t i = 0; i < chosen.size(); ++i) {
      auto [at, fresh] = place.emplace(chosen[i].position, findings.size());
      if (fresh) findings.push_back({.descriptor = chosen[i].position, .wanted_hits = uint8_t(knob("hits", 4))});
      Findings& found = findings[at->second];
      for (Word word : chosen[i].words) {
        if (!asked.emplace(found.descriptor, word).second) continue;
        const uint8_t e = effort ? effort : std::array{12, 8, 6, 6}[i * 4 / chosen.size()];
        const Nearest answer =
            stores[store_of(word)]->look_up({word, query.body.codes[found.descriptor], found.wanted_hits, e});
        found.add(answer.hits(), answer.background);
        ++tally.lookups;
      }
    }
    ++tally.trips;
    candidates = count_votes(findings, {}, 0.0001);
  };
  auto read = [&](dht::Key image) {
    if (shortlist.standing(image) != Standing::unread) return;
    ++tally.reads;
    Record record{.id = {image, 0}, .body = {.codes = codes_of(generator.image(uint32_t(image)))}};
    record.descriptor_count = record.body.codes.size();
    shortlist.set_standing(image, verdicts.add(Verdicts::compare(query, std::move(record))));
  };
  auto read_all = [&](int top) {
    if (top < 0) return;
    for (std::vector<dht::Key> more; !(more = shortlist.worth_reading(candidates, findings)).empty();)
      for (auto image : more) read(image);
    if (shortlist.count(Standing::convincing) == 0)
      for (size_t i = 0; i < std::min<size_t>(top, candidates.size()); ++i) read(candidates[i].image);
  };
  const uint64_t before = scanned();
  look(knob("d", usual.descriptors), knob("f", percent), knob("e", 0), false);
  if (!knob("s", 0) || (!candidates.empty() && candidates[0].votes >= knob("v", 0.33))) read_all(knob("r", 0));
  if (knob("s", 0) && shortlist.count(Standing::convincing) == 0) {
    ++tally.second;
    look(knob("s", 0), 0, knob("e2", 6), true);
    read_all(knob("r2", 0));
  }
  tally.signatures += scanned() - before;
  for (const Candidate& c : candidates) verdicts.set_distinct_votes(c.image, c.distinct_votes);
  const auto results = std::move(verdicts).results();
  ++tally.n;
  tally.any += !results.empty();
  tally.copy += !results.empty() && results[0].match == Match::copy;
  if (original) {
    tally.top += !results.empty() && results[0].record.id.key == key_of(*original);
    const size_t rank = std::ranges::find(candidates, key_of(*original), &Candidate::image) - candidates.begin();
    for (int b = 0; b < 8; ++b) tally.rank[b] += rank < candidates.size() && (b == 7 || rank < (1U << b));
    for (auto& found : findings) tally.true_hits += std::ranges::count(found.hits, key_of(*original), &Hit::image);
  }
}

int main(int argc, char** argv) {
  read_seed(argv[1], vocabulary);
  if (argc > 4) return fill_stores(argv);
  images = std::stoul(argv[3]);
  std::vector<std::unique_ptr<real::Process>> processes;
  for (size_t i = 0; i < kStores; ++i) {
    processes.push_back(std::make_unique<real::Process>(
        real::Options{.data = fmt::format("{}/{}", argv[2], i), .listen = Address::parse("127.0.0.1:0").value()}));
    stores.push_back(std::make_unique<DiskStore>(processes.back()->runtime()));
  }
  constexpr int kForks = 7;
  auto* tallies =
      static_cast<Tally(*)[3]>(mmap(nullptr, 1 << 16, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<std::string> lines;
  for (std::string line; std::getline(std::cin, line);) lines.push_back(line);
  for (int me = 0; me < kForks; ++me)
    if (fork() == 0) {
      for (size_t l = 0; l < lines.size(); ++l) {
        knobs.clear();
        std::istringstream in(lines[l]);
        for (std::string word; in >> word;)
          knobs[word.substr(0, word.find('='))] = std::stod(word.substr(word.find('=') + 1));
        const size_t n = knob("n", 3000), variant = knob("variant", 0);
        Tally* t = tallies[l * kForks + me];
        for (size_t q = me; q < n; q += kForks) {
          if (q < generator.queries(true, n)) {
            auto [f, i] = generator.copy(true, q, n, images, variant);
            ask(f, i, t[0]);
          }
          if (q < generator.queries(false, n / 12)) {
            auto [f, i] = generator.copy(false, q, n / 12, images, variant);
            ask(f, i, t[1]);
          }
          if (q < n / knob("nu", 12)) ask(generator.generator.unrelated(q, q * 7919 % images), {}, t[2]);
        }
      }
      _exit(0);
    }
  while (wait(nullptr) > 0) {
  }
  for (size_t l = 0; l < lines.size(); ++l) {
    Tally s[3]{};
    for (int me = 0; me < kForks; ++me)
      for (int k = 0; k < 3; ++k)
        for (size_t f = 0; f < sizeof(Tally) / 8; ++f)
          ((double*)&s[k])[f] += ((double*)&tallies[l * kForks + me][k])[f];
    for (auto& t : s)
      for (size_t f = 1; f < sizeof(Tally) / 8; ++f) ((double*)&t)[f] /= t.n;
    auto mix = [&](double Tally::* f) { return .25 * s[0].*f + .39 * s[1].*f + .36 * s[2].*f; };
    fmt::print(
        "{:52} hard {:.3f} easy {:.3f} | mix: look {:3.0f} reads {:4.1f} ksig {:4.0f} 2nd {:.2f} | none: look {:3.0f} "
        "reads {:4.1f} any {:.2f} false {:.4f} | hits {:4.1f} rank {:.3f}\n",
        lines[l], s[0].top, s[1].top, mix(&Tally::lookups), mix(&Tally::reads), mix(&Tally::signatures) / 1000,
        mix(&Tally::second), s[2].lookups, s[2].reads, s[2].any, s[2].copy, s[0].true_hits,
        fmt::join(std::array{s[0].rank[0], s[0].rank[2], s[0].rank[4], s[0].rank[7]}, " "));
  }
  fflush(stdout);
  _exit(0);
}
