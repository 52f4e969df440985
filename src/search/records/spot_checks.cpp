#include "search/records/spot_checks.h"

#include <algorithm>

#include "search/records/leftover_sweep.h"

namespace mosaic::search {
namespace {

constexpr dht::ServiceId kSpotCheckService{21};
// Together they cost a peer a twentieth of the questions that searches bring it at the design load.
constexpr Duration kPause = 20s;
constexpr size_t kImagesAtASpot = 8;
constexpr Duration kPauseAfterAFind = 100ms;
constexpr Duration kReadTime = 10s;

}  // namespace

SpotChecks::SpotChecks(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
                       const RepairSteps& steps, RepairMarks& marks)
    : runtime_(runtime), dht_(dht), store_(store), index_(index) {
  const auto answer = [&store, &steps, &marks](dht::Key image, std::string_view /*question*/, std::string& out) {
    // Until then a record that is missing may be on its way.
    const std::optional<dht::Version> lost =
        marks.lacks(RepairStep::leftovers, image) ? std::nullopt : steps.dead_below(image);
    append(out, std::max(cleaned_at(store, image), lost.value_or(dht::Version::none)));
  };
  dht.reads().serve(kSpotCheckService, {.answer = answer});
}

Task<> SpotChecks::keep_checking() {
  for (Finding last = Finding::no_postings;;) {
    co_await Sleep(runtime_.clock, last == Finding::some_erased ? kPauseAfterAFind : runtime_.random.jitter(kPause));
    last = Finding::no_postings;
    if (const std::optional<index::Word> word = random_word()) {
      last = co_await check(*word, dht::Key{runtime_.random()});
      if (last == Finding::no_postings) {
        last = co_await check(*word, dht::Key{});
      }
    }
  }
}

std::optional<index::Word> SpotChecks::random_word() {
  std::vector<storage::ListSummary> lists = store_.lists_in({});
  std::erase_if(lists, [this](const storage::ListSummary& list) { return list.length == 0 || !may_check(list.word); });
  return lists.empty() ? std::nullopt : std::optional(lists[runtime_.random.below(lists.size())].word);
}

bool SpotChecks::may_check(index::Word word) const {
  return dht_.leads(word) && !store_.version_of(word, storage::kEndingName) &&
         index_.vocabulary().unchecked_retirement_of(word) == nullptr;
}

Task<SpotChecks::Finding> SpotChecks::check(index::Word word, dht::Key first_image) {
  Finding finding = Finding::no_postings;
  WordSweep sweep(runtime_.clock, store_, index_, word, {});
  for (sweep.skip_to(first_image); !sweep.has_ended() && may_check(word);) {
    const std::set<dht::Key> images =
        sweep.read_on(dht::Version::final, finding == Finding::some_erased ? SIZE_MAX : kImagesAtASpot);
    std::map<dht::Key, dht::Version> dead =
        co_await ask_dead_below(&dht_.reads(), kSpotCheckService, images, runtime_.clock.now() + kReadTime);
    if (co_await sweep.erase([&dead](dht::Key image) { return dead[image]; })) {
      finding = Finding::some_erased;
    } else if (!images.empty()) {
      co_return std::max(finding, Finding::none_dead);
    }
  }
  co_return finding;
}

}  // namespace mosaic::search
