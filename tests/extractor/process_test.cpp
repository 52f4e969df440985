// The limits around the extractor process, and the queue before it.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <latch>

#include "app/extraction/extraction_queue.h"
#include "app/extraction/extractor_pool.h"
#include "runtime/sanitizers.h"
#include "tests/extractor/pictures.h"

namespace mosaic::extractor {
namespace {

using namespace std::chrono_literals;
using Kind = vision::Refusal::Kind;

class TemporaryFile {
 public:
  explicit TemporaryFile(std::string_view content) {
    std::ofstream(path_) << content;
    std::filesystem::permissions(path_, std::filesystem::perms::owner_all);
  }
  ~TemporaryFile() { std::remove(path_.c_str()); }

  const std::string& path() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "mosaic-extractor-test-" + std::to_string(getpid());
};

bool has_child_process() {
  siginfo_t child;
  return waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::future<vision::Extraction> submit(app::ExtractionQueue& queue, std::string picture) {
  auto promise = std::make_shared<std::promise<vision::Extraction>>();
  queue.submit(std::move(picture), [promise](vision::Extraction result) { promise->set_value(std::move(result)); });
  return promise->get_future();
}

TEST(Extractor, ReadsAFileAsItReadsItsBytes) {
  const std::string picture = saved_as(discs(1), ".jpg");
  const TemporaryFile file(picture);
  app::Extractor extractor;
  EXPECT_EQ(features_in(extractor.extract_file(file.path())).descriptors,
            features_in(extractor.extract(picture)).descriptors);
  expect_refusal(extractor.extract_file(file.path() + "-missing"), Kind::unreadable, "No such file");
}

TEST(Extractor, NamesTheMemoryLimitAndCarriesOn) {
  if (kHasShadowMemory) {
    GTEST_SKIP() << "a sanitized extractor has no memory limit";
  }
  app::Extractor extractor({.memory_limit_mib = 400});
  // A progressive JPEG is decoded whole, at two bytes for each sample.
  std::string jpeg = saved_as(discs(1), ".jpg[interlace,strip]");
  jpeg.replace(jpeg.find("\xFF\xC2") + 5, 4, "\x4E\x20\x4E\x20");
  expect_refusal(extractor.extract(jpeg), Kind::too_large, "400 MiB");
  EXPECT_EQ(features_in(extractor.extract(saved_as(discs(1), ".jpg"))).descriptors.size(), 300);
}

TEST(Extractor, StopsAProcessAtTheTimeLimit) {
  const TemporaryFile stuck("#!/bin/sh\nexec /bin/sleep 600\n");
  app::Extractor extractor({.program = stuck.path(), .time_limit = 50ms});
  expect_refusal(extractor.extract("picture"), Kind::too_large, "limit of 0.05 s");
  EXPECT_FALSE(has_child_process());
}

TEST(Extractor, SurvivesACrash) {
  const TemporaryFile crashing("#!/bin/sh\n/usr/bin/head -c 1\nkill -SEGV $$\n");
  app::Extractor extractor({.program = crashing.path()});
  expect_refusal(extractor.extract("picture"), Kind::unreadable, "reading stopped");
  expect_refusal(extractor.extract("picture"), Kind::unreadable, "reading stopped");
  EXPECT_FALSE(has_child_process());
}

TEST(ExtractionQueue, SaysThatNoExtractorIsInstalled) {
  EXPECT_TRUE(app::ExtractionQueue().available());
  app::ExtractionQueue queue({.extractor = {.program = "/nonexistent/mosaic-extract"}});
  EXPECT_FALSE(queue.available());
  expect_refusal(submit(queue, "picture").get(), Kind::unsupported, "not installed");
}

TEST(ExtractionQueue, IsBusyPastItsBoundsAndFinishesWhatItTook) {
  std::latch worker_held(1);
  std::latch release(1);
  app::ExtractionQueue queue({.max_processes = 1, .max_waiting_pictures = 2, .max_waiting_bytes = 10});
  queue.submit("first", [&](const vision::Extraction&) {
    worker_held.count_down();
    release.wait();
  });
  worker_held.wait();

  auto second = submit(queue, "second");
  auto too_many_bytes = submit(queue, "eleven");
  auto third = submit(queue, "3");
  auto too_many_pictures = submit(queue, "4");
  release.count_down();
  expect_refusal(too_many_bytes.get(), Kind::busy, "waiting");
  expect_refusal(too_many_pictures.get(), Kind::busy, "waiting");
  expect_refusal(second.get(), Kind::unsupported, "not a JPEG");
  expect_refusal(third.get(), Kind::unsupported, "not a JPEG");
}

TEST(ExtractorPool, ServesMoreThreadsThanItHasProcesses) {
  const TemporaryFile file(saved_as(discs(1), ".jpg"));
  const vision::Features expected = features_in(app::Extractor().extract_file(file.path()));
  app::ExtractorPool pool(2);
  std::vector<std::future<vision::Extraction>> results;
  while (results.size() < 8) {
    results.push_back(std::async(std::launch::async, [&] { return pool.extract_file(file.path()); }));
  }
  for (std::future<vision::Extraction>& result : results) {
    EXPECT_EQ(features_in(result.get()).descriptors, expected.descriptors);
  }
}

TEST(ExtractionQueue, KeepsNoProcessWhileIdle) {
  app::ExtractionQueue queue({.idle_time = 10ms});
  for (uint32_t seed = 0; seed < 2; ++seed) {
    EXPECT_EQ(features_in(submit(queue, saved_as(discs(seed), ".jpg")).get()).descriptors.size(), 300);
    for (int wait = 0; wait < 6000 && has_child_process(); ++wait) {
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_FALSE(has_child_process());
  }
}

}  // namespace
}  // namespace mosaic::extractor
