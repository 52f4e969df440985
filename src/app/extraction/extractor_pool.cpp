#include "app/extraction/extractor_pool.h"

namespace mosaic::app {

ExtractorPool::ExtractorPool(unsigned max_processes) {
  while (idle_.size() < max_processes) {
    idle_.push_back(&extractors_.emplace_back());
  }
}

vision::Extraction ExtractorPool::extract_file(const std::filesystem::path& path, vision::Reading reading) {
  std::unique_lock lock(mutex_);
  returned_.wait(lock, [this] { return !idle_.empty(); });
  const auto give_back = [this](Extractor* extractor) {
    const std::scoped_lock returning(mutex_);
    idle_.push_back(extractor);
    returned_.notify_one();
  };
  const std::unique_ptr<Extractor, decltype(give_back)> borrowed(idle_.back(), give_back);
  idle_.pop_back();
  lock.unlock();
  return borrowed->extract_file(path, reading);
}

}  // namespace mosaic::app
