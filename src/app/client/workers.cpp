#include "app/client/workers.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "app/client/progress.h"
#include "app/client/side_by_side.h"

namespace mosaic::app::client {
namespace {

// Each takes up to 100 MB.
constexpr unsigned kMostExtractors = 16;

}  // namespace

Workers::Workers(const PeerOptions& options, unsigned jobs)
    : options_(options),
      jobs_(jobs),
      // One more than the cores, since an extractor also waits for its file.
      extractors_(std::min(std::thread::hardware_concurrency() + 1, kMostExtractors)) {}

void Workers::for_each(size_t count, const Work& work, const std::function<void(size_t)>& when_done) {
  const auto began = SteadyClock::now();
  std::atomic<size_t> next = 0;
  PeerClient::Progress progress = began;
  std::mutex mutex;
  size_t done = 0;

  const auto finish = [&](size_t number) {
    const std::lock_guard lock(mutex);
    progress = SteadyClock::now();
    show_progress("");
    if (when_done) {
      when_done(number);
    }
    const double seconds_each = std::chrono::duration<double>(SteadyClock::now() - began).count() / ++done;
    show_progress(fmt::format("{} of {}, about {:.0f} s to go", done, count, seconds_each * (count - done)));
  };
  try {
    side_by_side(std::min<size_t>(jobs_, count), [&](size_t, const std::atomic<bool>& stop) {
      BatchWorker worker{.peer = PeerClient(options_, &progress), .extractors = extractors_};
      for (size_t number = next++; number < count && !stop; number = next++) {
        work(worker, number);
        finish(number);
      }
    });
  } catch (const std::exception&) {
    show_progress("");
    throw;
  }
  show_progress("");
}

}  // namespace mosaic::app::client
