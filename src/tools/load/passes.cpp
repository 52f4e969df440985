#include "tools/load/passes.h"

#include <fmt/core.h>

#include <algorithm>

namespace mosaic::tools::load {
namespace {

using search::ImageId;

constexpr uint64_t kPromisedCopies = 3;
constexpr double kFirstPauseS = 0.05;
constexpr double kLongestPauseS = 2;

// One thread's part of a pass.
class Pass {
 public:
  using Step = std::function<Task<>(uint64_t)>;

  Pass(Driver& driver, const PassOptions& options) : driver_(driver), options_(options) {}

  // Takes this thread's share of the numbers below `end`.
  void run_shared(uint64_t end, const Step& step) {
    const uint64_t first = std::min(options_.from, end);
    const uint64_t stride = options_.stride_among(end - first);
    run(first + (driver_.worker() * stride), end, stride * driver_.workers(), step);
  }

  void run(uint64_t first, uint64_t end, uint64_t stride, const Step& step) {
    next_ = first;
    for (unsigned lane = 0; lane < std::max(options_.concurrency / driver_.context().options.threads, 1U); ++lane) {
      driver_.http().spawn(run_lane(end, stride, step));
    }
    driver_.http().run();
  }

  Task<> publish(uint64_t number) {
    const vision::Features image = driver_.corpus().image(number);
    const ImageId id = ImageId::of(image.descriptors);
    Attempts attempts;
    while (co_await driver_.publish(number, image, id, app::SteadyClock::now()) != WriteOutcome::acknowledged &&
           co_await pause(attempts, fmt::format("publishing image {}", number))) {
    }
  }

  Task<> remove(uint64_t number) {
    const ImageId id = ImageId::of(driver_.corpus().image(number).descriptors);
    for (Attempts attempts;
         co_await driver_.remove(id, false, app::SteadyClock::now()) != WriteOutcome::acknowledged;) {
      if (!co_await pause(attempts, fmt::format("removing image {}", number))) {
        co_return;
      }
    }
    driver_.report().removed.push_back(number);
  }

  Task<> verify_published(uint64_t number) {
    const vision::Features image = driver_.corpus().image(number);
    const ImageId id = ImageId::of(image.descriptors);
    if (const auto answer = co_await search(image)) {
      driver_.expect_on_top(number, id, "itself", *answer);
    }
    if (const auto answer = co_await search(driver_.corpus().with_one_descriptor_changed(number))) {
      driver_.expect_on_top(number, id, "itself with one descriptor changed", *answer);
    }
    Attempts attempts;
    std::optional<uint64_t> copies;
    while (!(copies = co_await driver_.audit(id)) && co_await pause(attempts, "auditing " + id.text())) {
    }
    if (copies && *copies >= kPromisedCopies) {
      ++driver_.report().checked_copies;
    } else if (copies) {
      driver_.wrong(fmt::format("published image {} ({}) audits at {} copies", number, id.text(), *copies));
    }
  }

  Task<> verify_removed(uint64_t number) {
    const vision::Features image = driver_.corpus().image(number);
    const ImageId id = ImageId::of(image.descriptors);
    const auto answer = co_await search(image);
    if (answer && std::ranges::count(answer->results, id, &SearchAnswer::Result::id) > 0) {
      driver_.wrong(fmt::format("removed image {} ({}) is found", number, id.text()));
    } else if (answer) {
      ++driver_.report().checked_gone;
    }
  }

  Task<> ask_for_copy(Edit edit, uint64_t index) {
    const EditedCopy copy = driver_.corpus().copy(edit, index, 0, index);
    if (const auto answer = co_await search(copy.features)) {
      driver_.score_copy(edit, copy.original, *answer, app::SteadyClock::now());
    }
  }

  Task<> ask_for_unrelated(uint64_t index) {
    if (const auto answer = co_await search(driver_.corpus().unrelated(index, index))) {
      driver_.score_unrelated(*answer, app::SteadyClock::now());
    }
  }

 private:
  struct Attempts {
    Instant began = app::SteadyClock::now();
    double pause_s = kFirstPauseS;
  };

  // A pass that has given up on one image stops, since it would wait as long for each of the others.
  bool stopped() { return driver_.report().given_up > 0 || driver_.report().wrong_answers >= Report::kMaxProblemsKept; }

  // Time that was lost is not made up. The threads of all shards take their turns at different moments.
  Instant take_turn() {
    const double gap_s = driver_.context().options.threads / options_.rate;
    const double phase = static_cast<double>(driver_.worker()) / static_cast<double>(driver_.workers());
    const Instant now = app::SteadyClock::now();
    last_turn_ = last_turn_ ? std::max(after(*last_turn_, gap_s), now) : after(now, phase * gap_s);
    return *last_turn_;
  }

  Task<> run_lane(uint64_t end, uint64_t stride, const Step& step) {
    while (next_ < end && !stopped()) {
      const uint64_t number = std::exchange(next_, next_ + stride);
      if (options_.rate > 0) {
        co_await driver_.http().sleep_until(take_turn());
      }
      co_await step(number);
    }
  }

  // Waits before another attempt, or gives up and returns false.
  Task<bool> pause(Attempts& attempts, std::string doing) {
    if (stopped() || app::SteadyClock::now() > after(attempts.began, options_.patience_s)) {
      ++driver_.report().given_up;
      driver_.report().note_problem("gave up on " + doing);
      co_return false;
    }
    co_await driver_.http().sleep_until(after(app::SteadyClock::now(), attempts.pause_s * jitter_(random_)));
    attempts.pause_s = std::min(2 * attempts.pause_s, kLongestPauseS);
    co_return true;
  }

  Task<std::optional<SearchAnswer>> search(vision::Features query) {
    Attempts attempts;
    do {
      if (auto answer = co_await driver_.search(query, app::SteadyClock::now()); answer && !answer->partial) {
        co_return answer;
      }
    } while (co_await pause(attempts, "getting a complete answer to a search"));
    co_return std::nullopt;
  }

  Driver& driver_;
  const PassOptions& options_;
  uint64_t next_ = 0;
  std::optional<Instant> last_turn_;
  std::mt19937_64 random_{driver_.worker()};
  std::uniform_real_distribution<> jitter_{0.5, 1.5};
};

}  // namespace

Report preload(const LoadContext& context, const PassOptions& options) {
  return drive(context, [&](Driver& driver, unsigned /*thread*/) {
    Pass pass(driver, options);
    pass.run_shared(context.corpus.preloaded(), [&](uint64_t number) { return pass.publish(number); });
  });
}

Report publish_crowd(const LoadContext& context, const PassOptions& options, uint64_t copies) {
  return drive(context, [&](Driver& driver, unsigned /*thread*/) {
    Pass pass(driver, options);
    pass.run_shared(1 + copies, [&](uint64_t place) { return pass.publish(Corpus::kFamous + place); });
  });
}

Report take_down(const LoadContext& context, const PassOptions& options, uint64_t copies) {
  const uint64_t first = copies > 0 ? Corpus::kFamous + 1 : 0;
  return drive(context, [&](Driver& driver, unsigned /*thread*/) {
    Pass pass(driver, options);
    pass.run_shared(copies > 0 ? copies : context.corpus.preloaded(),
                    [&](uint64_t place) { return pass.remove(first + place); });
  });
}

Report verify_preload(const LoadContext& context, const PassOptions& options) {
  return drive(context, [&](Driver& driver, unsigned /*thread*/) {
    Pass pass(driver, options);
    pass.run_shared(context.corpus.preloaded(), [&](uint64_t number) { return pass.verify_published(number); });
  });
}

Report verify_run(const LoadContext& context, const PassOptions& options, const Report& run) {
  return drive(context, [&](Driver& driver, unsigned thread) {
    Pass pass(driver, options);
    const unsigned threads = context.options.threads;
    const uint64_t stride = options.stride_among(run.published.size());
    pass.run(thread * stride, run.published.size(), threads * stride,
             [&](uint64_t position) { return pass.verify_published(run.published[position]); });
    pass.run(thread, run.removed.size(), threads,
             [&](uint64_t position) { return pass.verify_removed(run.removed[position]); });
  });
}

Report measure_recall(const LoadContext& context, const PassOptions& options) {
  return drive(context, [&](Driver& driver, unsigned /*thread*/) {
    Pass pass(driver, options);
    for (const Edit edit : {Edit::easy, Edit::hard}) {
      pass.run_shared(context.corpus.copies(edit), [&](uint64_t index) { return pass.ask_for_copy(edit, index); });
    }
    pass.run_shared(context.corpus.copies(Edit::easy), [&](uint64_t index) { return pass.ask_for_unrelated(index); });
  });
}

}  // namespace mosaic::tools::load
