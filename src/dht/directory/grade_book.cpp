#include "dht/directory/grade_book.h"

#include <algorithm>

#include "runtime/bytes.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

constexpr Duration kStampUnit = 250ms;
constexpr uint32_t kStampMask = (1U << 24) - 1;
constexpr size_t kMostGrades = 65'536;
constexpr size_t kMostNews = 32;

uint32_t stamp_at(Duration now) { return static_cast<uint32_t>(now / kStampUnit) & kStampMask; }

}  // namespace

GradeBook::Grade GradeBook::Grade::of(Subject subject, Duration lag, Duration now) {
  return {.subject = subject, .stamp = stamp_at(now), .lag_code = transport::queue_code(lag)};
}

Duration GradeBook::Grade::lag() const { return transport::queue_of(lag_code); }

Duration GradeBook::Grade::age(Duration now) const { return kStampUnit * ((stamp_at(now) - stamp) & kStampMask); }

const GradeBook::Grade* GradeBook::find(Subject subject) const {
  const auto found = std::ranges::lower_bound(grades_, subject, {}, &Grade::subject);
  return found != grades_.end() && found->subject == subject ? &*found : nullptr;
}

void GradeBook::learn(Grade grade, Duration now) {
  const auto place = std::ranges::lower_bound(grades_, grade.subject, {}, &Grade::subject);
  const bool is_known = place != grades_.end() && place->subject == grade.subject;
  if (is_known ? place->age(now) <= grade.age(now) : grades_.size() == kMostGrades) {
    return;
  }
  *(is_known ? place : grades_.emplace(place)) = grade;
  if (std::erase_if(news_, [&](Grade old) { return old.subject == grade.subject; }) == 0 && news_.size() == kMostNews) {
    news_.erase(news_.begin());
  }
  news_.push_back(grade);
}

void GradeBook::tell(size_t room, std::string& out) {
  const size_t places = std::min(room / sizeof(Grade), grades_.size());
  const size_t for_news = places < grades_.size() ? std::min(places * 3 / 4, news_.size()) : 0;
  for (size_t place = 0; place < places; ++place) {
    append(out, place < for_news ? news_[next_news_++ % news_.size()] : grades_[next_++ % grades_.size()]);
  }
}

}  // namespace mosaic::dht
