// sync_plan_cost [FILES]: the time and memory that it takes to plan a sync of so many unchanged files.
#include <fmt/core.h>
#include <sys/resource.h>

#include <ctime>
#include <random>

#include "app/client/sync/plan.h"
#include "vision/extraction.h"

namespace mosaic::app::client::sync {
namespace {

constexpr Collection kFolder{7};

class NothingAlike final : public Likeness {
 public:
  Resemblance compare(ImageId /*one*/, ImageId /*other*/) override { return {}; }
  Finder finder_among(const std::vector<ImageId>& /*images*/) override {
    return [](ImageId /*image*/) { return std::vector<ImageId>(); };
  }
};

int64_t peak_mebibytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024;
}

File synced_file(size_t number, std::mt19937_64& random, Holdings& holdings) {
  const std::string name = fmt::format("prints/box-{:05}/{:08}.tif", number / 200, number);
  const Texts texts{fmt::format("The Great Wave, first state, sheet {}", number),
                    fmt::format("https://museum.example/objects/{}", number), "CC BY 4.0"};
  const Key key{tag_of(name), {dht::Key{random()}, random()}};
  const Place place{random()};
  holdings.put(key, {.name = name, .texts = texts});
  holdings.note(key, {.collection = kFolder,
                      .place = place,
                      .file_bytes = number,
                      .since = 1,
                      .pages = 1,
                      .features_version = vision::kFeaturesVersion,
                      .claims = {{.collection = kFolder, .place = place}}});
  return {.name = name,
          .given = {texts[0], texts[1], texts[2]},
          .collection = kFolder,
          .place = place,
          .bytes = number,
          .pages = {{.id = key.image}}};
}

bool measure(size_t count) {
  std::mt19937_64 random(count);
  Holdings holdings;
  std::vector<File> files;
  files.reserve(count);
  while (files.size() < count) {
    files.push_back(synced_file(files.size(), random, holdings));
  }
  NothingAlike likeness;
  const int64_t inputs = peak_mebibytes();
  const clock_t began = clock();
  const Plan plan = make_plan(files, holdings, Run{.number = 2}, likeness);
  fmt::print("{} files and their listings take {} MiB. Planning takes {} MiB more, and {:.1f} s\n", count, inputs,
             peak_mebibytes() - inputs, static_cast<double>(clock() - began) / CLOCKS_PER_SEC);
  return plan.stages.empty() && plan.doubts.empty();
}

}  // namespace
}  // namespace mosaic::app::client::sync

int main(int count, char** arguments) {
  return mosaic::app::client::sync::measure(count > 1 ? std::stoul(arguments[1]) : 1'000'000) ? 0 : 1;
}
