#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/clock.h"

namespace mosaic::dht {

// Whom a grade is about: a machine, or one peer that is slower than its machine.
enum class Subject : uint32_t {};

// The latest word on each subject that is or was lately slow, and which of them to pass on next.
// All times are the SharedClock's.
class GradeBook {
 public:
  // As it travels. See docs/formats/datagrams.md#grades.
  struct Grade {
    Subject subject{};
    uint32_t stamp : 24 = 0;
    uint32_t lag_code : 8 = 0;

    static Grade of(Subject subject, Duration lag, Duration now);
    // Zero withdraws the earlier ones.
    Duration lag() const;
    Duration age(Duration now) const;
  };

  // Valid until the next change.
  const Grade* find(Subject subject) const;
  size_t size() const { return grades_.size(); }
  size_t count_if(auto test) const { return std::ranges::count_if(grades_, test); }

  // Keeps it if it is the subject's latest.
  void learn(Grade grade, Duration now);
  template <typename Test>
  void forget_if(Test test) {
    std::erase_if(grades_, test);
    std::erase_if(news_, test);
  }

  // Appends as many as fit `room` bytes: some of the news, and some of all, each in turn.
  void tell(size_t room, std::string& out);

 private:
  // By subject.
  std::vector<Grade> grades_;
  size_t next_ = 0;
  // The last to be learned, oldest first.
  std::vector<Grade> news_;
  size_t next_news_ = 0;
};

}  // namespace mosaic::dht
