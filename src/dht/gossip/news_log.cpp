#include "dht/gossip/news_log.h"

namespace mosaic::dht {

void NewsLog::add(Item item) {
  items_.push_back(item);
  if (items_.size() > kMostItems) {
    items_.pop_front();
    ++first_;
  }
}

void NewsLog::forget_before(uint64_t position) {
  for (; first_ + kSpareItems < position; ++first_) {
    items_.pop_front();
  }
}

void NewsLog::cut() {
  first_ = end() + 1;
  items_.clear();
}

}  // namespace mosaic::dht
