#include "tools/load/open_loop.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace mosaic::tools::load {
namespace {

using search::ImageId;
using State = Ledger::State;
using vision::synthetic::kImagesPerHotSet;

enum class Request : uint8_t { search, publish, remove, search_for_famous };
enum class Query : uint8_t { unrelated, easy_copy, hard_copy, preloaded_image, own_image };
constexpr std::array<double, 5> kQueryShares{0.25, 0.35, 0.25, 0.05, 0.10};

constexpr double kRepublishShare = 0.1;
constexpr uint64_t kImagesPerRun = kImagesPerHotSet / (OpenLoopOptions::kMaxRun + 1);
// A prime, so that stepping by it spreads the popular ranks over all eras.
constexpr uint64_t kRankStride = 1'000'000'007;
constexpr unsigned kMaxPromptSearchesOwed = 4;
constexpr int kDrawsForWritableImage = 8;
constexpr double kSavingPeriodS = 5;
// A request to stop is noticed within this time.
constexpr double kLongestSleepS = 1;

// One thread's share. Each request is made ahead of its time, so that making it adds nothing to the wait.
class OpenLoop {
 public:
  OpenLoop(Driver& driver, const OpenLoopOptions& options, std::function<void()> save)
      : driver_(driver),
        corpus_(driver.corpus()),
        options_(options),
        save_(std::move(save)),
        random_((uint64_t{options.run} << 32) + driver.worker()),
        present_(corpus_.preloaded()) {}

  Task<> run() {
    const Instant start = driver_.context().start;
    const double rate = (options_.searches + options_.publishes + options_.removals + options_.famous) /
                        driver_.context().options.threads;
    if (rate > 0) {
      std::exponential_distribution<> gap_s(rate);
      std::discrete_distribution<> requests{options_.searches, options_.publishes, options_.removals, options_.famous};
      for (double at_s = gap_s(random_) - options_.warm_up_s; at_s < options_.duration_s; at_s += gap_s(random_)) {
        hot_set_ = options_.first_hot_set +
                   (options_.hot_change_s > 0 ? static_cast<uint64_t>(std::max(at_s, 0.0) / options_.hot_change_s) : 0);
        const Instant due = after(start, at_s);
        std::optional<Task<>> request = prepare(static_cast<Request>(requests(random_)), due);
        if (!co_await wait_until(at_s)) {
          co_return;
        }
        if (request) {
          driver_.http().spawn(std::move(*request));
        }
      }
    }
    co_await wait_until(options_.duration_s);
  }

  // REQUIRES: no request is in flight.
  void list_images(Report& report) {
    for (const Ledger::Image& image : ledger_.images()) {
      if (image.state == State::published) {
        report.published.push_back(image.number);
      } else if (image.state == State::removed) {
        report.removed.push_back(image.number);
      }
    }
  }

 private:
  // Returns false if the run was stopped first.
  Task<bool> wait_until(double at_s) {
    const Instant start = driver_.context().start;
    for (bool last_sleep = false; !last_sleep;) {
      const Instant now = app::SteadyClock::now();
      const bool stopping = asked_to_stop();
      if (stopping || now >= next_save_) {
        driver_.report().seconds = std::clamp(Seconds(now - start).count(), 0.0, options_.duration_s);
        next_save_ = after(now, kSavingPeriodS);
        save_();
      }
      if (stopping) {
        co_return false;
      }
      last_sleep = after(start, at_s) <= after(now, kLongestSleepS);
      co_await driver_.http().sleep_until(std::min(after(start, at_s), after(now, kLongestSleepS)));
    }
    driver_.report().seconds = at_s;
    co_return true;
  }

  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  uint64_t present() const { return (hot_set_ * kImagesPerHotSet) + (present_ % kImagesPerHotSet); }

  uint64_t popular_index(uint64_t count) {
    // The inverse of the continuous distribution, which is close enough to Zipf's and needs no table.
    const double power = 1 - options_.zipf_exponent;
    const double fraction = std::uniform_real_distribution<>()(random_);
    const double rank = power == 0 ? std::pow(count + 1.0, fraction)
                                   : std::pow(1 + (fraction * (std::pow(count + 1.0, power) - 1)), 1 / power);
    return (static_cast<uint64_t>(rank) + (hot_set_ * (count / 7))) * kRankStride % count;
  }

  Ledger::Image* draw_own_image(const std::function<bool(const Ledger::Image&)>& suits) {
    for (int draw = 0; draw < kDrawsForWritableImage && !ledger_.images().empty(); ++draw) {
      if (Ledger::Image& image = ledger_.images()[random_() % ledger_.images().size()]; suits(image)) {
        return &image;
      }
    }
    return nullptr;
  }

  std::optional<Task<>> prepare(Request request, Instant due) {
    if (request == Request::search) {
      return prepare_search(due);
    }
    if (request == Request::search_for_famous) {
      return search_for_famous(corpus_.query_for_famous(random_()), due);
    }
    if (request == Request::publish) {
      return prepare_publish(due);
    }
    Ledger::Image* image =
        draw_own_image([](const auto& own) { return own.writable() && own.state != State::removed; });
    if (image == nullptr) {
      return std::nullopt;
    }
    const bool surely_listed = image->state == State::published;
    image->begin_write();
    return remove(*image, surely_listed, due);
  }

  Task<> prepare_publish(Instant due) {
    if (chance(kRepublishShare)) {
      if (Ledger::Image* image =
              draw_own_image([](const auto& own) { return own.writable() && own.state != State::published; })) {
        image->begin_write();
        return publish(*image, corpus_.image(image->number), due);
      }
    }
    present_ = (options_.run * kImagesPerRun) + (ledger_.images().size() * driver_.workers()) + driver_.worker();
    vision::Features features = corpus_.image(present());
    Ledger::Image& image = ledger_.add(present(), ImageId::of(features.descriptors));
    return publish(image, std::move(features), due);
  }

  std::optional<Task<>> prepare_search(Instant due) {
    const auto query = static_cast<Query>(queries_(random_));
    if (query == Query::own_image && !ledger_.images().empty()) {
      // The promises are hardest to keep just after an acknowledgement, so half of these wait for the next one.
      if (prompt_searches_owed_ < kMaxPromptSearchesOwed && chance(0.5)) {
        ++prompt_searches_owed_;
        return std::nullopt;
      }
      return prepare_search_for(ledger_.images()[random_() % ledger_.images().size()], due);
    }
    if (query == Query::preloaded_image && corpus_.preloaded() > 0) {
      const uint64_t number = popular_index(corpus_.preloaded());
      vision::Features image = corpus_.image(number);
      const ImageId id = ImageId::of(image.descriptors);
      return search_for_preloaded(number, id, std::move(image), due);
    }
    const Edit edit = query == Query::hard_copy ? Edit::hard : Edit::easy;
    if (query != Query::unrelated && corpus_.copies(edit) > 0) {
      return search_for_copy(edit, corpus_.copy(edit, popular_index(corpus_.copies(edit)), random_(), present()), due);
    }
    return search_for_unrelated(corpus_.unrelated(random_(), present()), due);
  }

  Task<> prepare_search_for(const Ledger::Image& image, Instant due) {
    const bool changed = chance(0.5);
    return search_for_own(image,
                          changed ? corpus_.with_one_descriptor_changed(image.number) : corpus_.image(image.number),
                          changed ? "itself with one descriptor changed" : "itself", due);
  }

  Task<> publish(Ledger::Image& image, vision::Features features, Instant due) {
    end_write(image, co_await driver_.publish(image.number, std::move(features), image.id, due), State::published);
  }

  Task<> remove(Ledger::Image& image, bool surely_listed, Instant due) {
    end_write(image, co_await driver_.remove(image.id, surely_listed, due), State::removed);
  }

  void end_write(Ledger::Image& image, WriteOutcome outcome, State if_acknowledged) {
    const Instant now = app::SteadyClock::now();
    image.end_write(outcome, if_acknowledged, now);
    if (outcome == WriteOutcome::acknowledged && prompt_searches_owed_ > 0 &&
        now < after(driver_.context().start, options_.duration_s)) {
      --prompt_searches_owed_;
      driver_.http().spawn(prepare_search_for(image, now));
    }
  }

  // Every search passes through here, so every answer is held to promise 3.
  Task<std::optional<SearchAnswer>> search(vision::Features query, Instant due) {
    const Instant sent = app::SteadyClock::now();
    std::optional<SearchAnswer> answer = co_await driver_.search(std::move(query), due);
    if (answer) {
      for (const SearchAnswer::Result& result : answer->results) {
        if (const Ledger::Image* image = ledger_.find(result.id);
            image != nullptr && image->stayed(State::removed, sent)) {
          driver_.wrong(fmt::format("removed image {} ({}) is found", image->number, image->id.text()));
        }
      }
    }
    co_return answer;
  }

  Task<> search_for_own(const Ledger::Image& image, vision::Features query, const char* described, Instant due) {
    const Instant sent = app::SteadyClock::now();
    const auto answer = co_await search(std::move(query), due);
    if (answer && image.stayed(State::published, sent)) {
      driver_.expect_on_top(image.number, image.id, described, *answer);
    } else if (answer && image.stayed(State::removed, sent) && !answer->has_on_top(image.id)) {
      ++driver_.report().checked_gone;
    }
  }

  Task<> search_for_preloaded(uint64_t number, ImageId id, vision::Features image, Instant due) {
    if (const auto answer = co_await search(std::move(image), due)) {
      driver_.expect_on_top(number, id, "itself", *answer);
    }
  }

  Task<> search_for_famous(vision::Features query, Instant due) {
    if (const auto answer = co_await driver_.search(std::move(query), due, "famous")) {
      driver_.expect_on_top(Corpus::kFamous, famous_, "an edit of it, among its copies", *answer);
    }
  }

  Task<> search_for_copy(Edit edit, EditedCopy copy, Instant due) {
    if (const auto answer = co_await search(std::move(copy.features), due)) {
      driver_.score_copy(edit, copy.original, *answer, due);
    }
  }

  Task<> search_for_unrelated(vision::Features query, Instant due) {
    if (const auto answer = co_await search(std::move(query), due)) {
      driver_.score_unrelated(*answer, due);
    }
  }

  Driver& driver_;
  const Corpus& corpus_;
  const OpenLoopOptions& options_;
  std::function<void()> save_;
  Instant next_save_ = after(app::SteadyClock::now(), kSavingPeriodS);
  const ImageId famous_ = ImageId::of(corpus_.image(Corpus::kFamous).descriptors);
  Ledger ledger_;
  std::mt19937_64 random_;
  std::discrete_distribution<> queries_{kQueryShares.begin(), kQueryShares.end()};
  // The number of the newest image.
  uint64_t present_;
  uint64_t hot_set_ = 0;
  unsigned prompt_searches_owed_ = 0;
};

}  // namespace

Report run_open_loop(const LoadContext& context, const OpenLoopOptions& options, Progress& progress) {
  return drive(context, [&](Driver& driver, unsigned thread) {
    OpenLoop loop(driver, options, [&] { progress.update(thread, driver.report()); });
    driver.http().spawn(loop.run());
    driver.http().run();
    loop.list_images(driver.report());
  });
}

}  // namespace mosaic::tools::load
