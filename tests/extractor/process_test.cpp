// The limits around the extractor process, and the queue before it.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <latch>
#include <set>

#include "app/extraction/extraction_queue.h"
#include "app/extraction/extractor_pool.h"
#include "extractor/confine.h"
#include "runtime/sanitizers.h"
#include "tests/extractor/pictures.h"
#include "vision/missing_views.h"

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

std::future<vision::Extraction> submit(app::ExtractionQueue& queue, std::string picture, std::string tenant = {}) {
  auto promise = std::make_shared<std::promise<vision::Extraction>>();
  queue.submit(
      std::move(picture), [promise](vision::Extraction result) { promise->set_value(std::move(result)); }, {}, 1,
      std::move(tenant));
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
  app::Extractor extractor({.cpu_time_limit = 50ms});
  expect_refusal(extractor.extract(saved_as(discs(1).zoom(16, 16), ".png[compression=1]")), Kind::too_large,
                 "limit of 0.05 s");
  EXPECT_FALSE(has_child_process());
}

TEST(Extractor, DoesNotBlameThePictureForAPause) {
  const TemporaryFile stuck("#!/bin/sh\nexec /bin/sleep 600\n");
  app::Extractor extractor({.program = stuck.path(), .longest_wait = 50ms});
  expect_refusal(extractor.extract("picture"), Kind::busy, "try again");
  EXPECT_FALSE(has_child_process());
}

TEST(Extractor, DoesNotBlameThePictureForASignalFromOutside) {
  for (const std::string signal : {"TERM", "KILL", "HUP"}) {
    const TemporaryFile killed("#!/bin/sh\n/usr/bin/head -c 1\nkill -" + signal + " $$\n");
    expect_refusal(app::Extractor({.program = killed.path()}).extract("picture"), Kind::busy, "from outside");
  }
}

// The views take many times as long as the picture, so the least limit that gives an answer leaves no time for them.
TEST(Extractor, SearchesWithoutTheViewsThatPassALimit) {
  const std::string picture = saved_as(discs(1), ".jpg");
  const vision::Reading search{.purpose = vision::Reading::Purpose::exhaustive_search};
  const vision::Features whole = features_in(app::Extractor().extract(picture, search));
  ASSERT_FALSE(whole.views.empty());
  EXPECT_FALSE(vision::has_missing_views(whole));
  for (auto limit = 10ms; !HasFailure(); limit = limit * 3 / 2) {
    const vision::Extraction found = app::Extractor({.cpu_time_limit = limit}).extract(picture, search);
    if (const auto* features = std::get_if<vision::Features>(&found)) {
      EXPECT_EQ(features->descriptors, whole.descriptors);
      EXPECT_EQ(features->views.size(), 1);
      EXPECT_TRUE(vision::has_missing_views(*features));
      break;
    }
    expect_refusal(found, Kind::too_large, "longer");
  }
}

// Runs in a child of the test, and names the first thing that it could still do.
std::string_view way_out_of_confinement(const std::string& key_file) {
  const int listener = socket(AF_UNIX, SOCK_DGRAM, 0);
  const pid_t parent = getppid();
  confine_this_process();
  const auto is_allowed = [](auto result) { return result >= 0 || errno != ENOSYS; };
  const rlimit lower{1, 1};
  const sockaddr own{.sa_family = AF_UNIX};
  const std::array<std::pair<std::string_view, bool>, 9> attempts{{
      {"open", is_allowed(open(key_file.c_str(), O_RDONLY))},
      {"unlink", is_allowed(unlink(key_file.c_str()))},
      {"socket", is_allowed(socket(AF_INET, SOCK_STREAM, 0))},
      {"bind", is_allowed(bind(listener, &own, sizeof own.sa_family))},
      {"signal", is_allowed(kill(parent, 0))},
      {"read memory", is_allowed(process_vm_readv(parent, nullptr, 0, nullptr, 0, 0))},
      {"set limits", is_allowed(setrlimit(RLIMIT_CORE, &lower))},
      {"run", is_allowed(execl(key_file.c_str(), "key", nullptr))},
      {"fork", is_allowed(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0))},
  }};
  const auto allowed = std::ranges::find(attempts, true, &std::pair<std::string_view, bool>::second);
  return allowed == attempts.end() ? "none" : allowed->first;
}

TEST(Confinement, LeavesNoWayToFilesNetworksOrProcesses) {
  const TemporaryFile key("secret");
  EXPECT_EXIT(
      {
        std::cerr << "way out: " << way_out_of_confinement(key.path());
        std::_Exit(0);
      },
      testing::ExitedWithCode(0), "way out: none");
}

std::string first_word_after(const std::string& label, const std::string& file) {
  std::ifstream words(file);
  std::string word;
  while (!label.empty() && words >> word && word != label) {
  }
  return words >> word ? word : "";
}

std::string child_of(const std::string& thread) {
  return first_word_after("", "/proc/" + thread + "/task/" + thread + "/children");
}

void expect_a_confined_process_each_time(const std::string& slow) {
  const std::string caller = std::to_string(gettid());
  std::set<std::string> confined;
  std::jthread watcher([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::string reader = child_of(child_of(caller));
      std::error_code gone;
      if (first_word_after("Seccomp_filters:", "/proc/" + reader + "/status") >
              first_word_after("Seccomp_filters:", "/proc/self/status") &&
          !std::filesystem::is_socket("/proc/" + reader + "/fd/0", gone)) {
        confined.insert(reader);
      }
      std::this_thread::sleep_for(1ms);
    }
  });
  app::Extractor extractor;
  features_in(extractor.extract(slow));
  features_in(extractor.extract(slow));
  watcher = {};
  EXPECT_EQ(confined.size(), 2);
}

TEST(Confinement, HoldsForANewProcessForEachPicture) {
  for (const char* format : {".png[compression=1]", ".jpg"}) {
    expect_a_confined_process_each_time(saved_as(discs(1).zoom(16, 16), format));
  }
}

TEST(Extractor, CarriesOnIfAnIdleProcessIsKilled) {
  const std::string picture = saved_as(discs(1), ".jpg");
  app::Extractor extractor;
  const vision::Features expected = features_in(extractor.extract(picture));
  for (const bool is_the_server : {false, true}) {
    const std::string server = child_of(std::to_string(gettid()));
    ASSERT_NE(server, "");
    const auto state_of = [](const std::string& id) { return first_word_after("State:", "/proc/" + id + "/status"); };
    // The last picture's process has closed its socket.
    std::string reader;
    for (std::error_code gone; !std::filesystem::is_socket("/proc/" + reader + "/fd/0", gone);) {
      reader = child_of(server);
    }
    const std::string victim = is_the_server ? server : reader;
    kill(std::stoi(victim), SIGKILL);
    while (!state_of(victim).empty() && state_of(victim) != "Z") {
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_EQ(features_in(extractor.extract(picture)).descriptors, expected.descriptors);
  }
}

TEST(Extractor, ReadsAJpegAlikeWithoutTheProgramForJpegs) {
  const TemporaryFile alone("#!/bin/sh\nexec " + app::extractor_beside_this_program().string() + " --serve\n");
  const std::string picture = saved_as(discs(1), ".jpg");
  const vision::Features expected = features_in(app::Extractor({.program = alone.path()}).extract(picture));
  app::Extractor extractor;
  EXPECT_EQ(features_in(extractor.extract(picture)).descriptors, expected.descriptors);
  EXPECT_EQ(std::filesystem::read_symlink("/proc/" + child_of(std::to_string(gettid())) + "/exe").filename(),
            "mosaic-extract-jpeg");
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

TEST(ExtractionQueue, GivesAModestClientTheRoomOfAFlood) {
  std::latch worker_held(1);
  std::latch release(1);
  std::latch answered(3);
  std::vector<std::string> order;
  app::ExtractionQueue queue({.max_processes = 1, .max_waiting_pictures = 2});
  queue.submit("first", [&](const vision::Extraction&) {
    worker_held.count_down();
    release.wait();
  });
  worker_held.wait();
  for (const auto& [name, share] : {std::pair("flood", 1.0), {"more flood", 1.0}, {"modest", 0.1}}) {
    const auto note = [&, name](const vision::Extraction&) {
      order.emplace_back(name);
      answered.count_down();
    };
    queue.submit(name, note, {}, share);
  }
  EXPECT_EQ(order, std::vector<std::string>{"more flood"});
  release.count_down();
  answered.wait();
  EXPECT_EQ(order, (std::vector<std::string>{"more flood", "modest", "flood"}));
}

TEST(ExtractionQueue, TheTokensPicturesKeepTheirRoomAndOneOtherWaitsBesideThem) {
  for (const app::ExtractionQueueOptions& options :
       {app::ExtractionQueueOptions{.max_processes = 1, .max_waiting_pictures = 3},
        {.max_processes = 1, .max_waiting_bytes = 3}}) {
    std::latch worker_held(1);
    std::latch release(1);
    app::ExtractionQueue queue(options);
    queue.submit("first", [&](const vision::Extraction&) {
      worker_held.count_down();
      release.wait();
    });
    worker_held.wait();
    std::array served{submit(queue, "1"), submit(queue, "2"), submit(queue, "3", "visitor"), submit(queue, "4")};
    std::array refused{submit(queue, "5", "visitor"), submit(queue, "6", "another"), submit(queue, "7")};
    release.count_down();
    for (std::future<vision::Extraction>& answer : served) {
      expect_refusal(answer.get(), Kind::unsupported, "not a JPEG");
    }
    for (std::future<vision::Extraction>& answer : refused) {
      expect_refusal(answer.get(), Kind::busy, "waiting");
    }
  }
}

TEST(ExtractionQueue, IsBusyForAPictureThatHasWaitedTooLong) {
  std::latch worker_held(1);
  std::latch release(1);
  app::ExtractionQueue queue({.max_processes = 1, .longest_wait = 50ms});
  queue.submit("first", [&](const vision::Extraction&) {
    worker_held.count_down();
    release.wait();
  });
  worker_held.wait();
  std::array waiting{submit(queue, "second"), submit(queue, "third")};
  EXPECT_EQ(waiting.back().wait_for(20s), std::future_status::ready);
  release.count_down();
  for (std::future<vision::Extraction>& answer : waiting) {
    expect_refusal(answer.get(), Kind::busy, "waiting");
  }
}

TEST(ExtractionQueue, AClientWithBothExtractorsLosesOneToAnother) {
  const TemporaryFile stuck("#!/bin/sh\nexec /bin/sleep 600\n");
  app::ExtractionQueue queue({.extractor = {.program = stuck.path(), .longest_wait = 4s}, .wait_for_a_turn = 10ms});
  std::array slow{submit(queue, "first", "flood"), submit(queue, "second", "flood")};
  std::this_thread::sleep_for(1s);
  submit(queue, "third", "visitor");
  const auto has_given_way = [](std::future<vision::Extraction>& answer) {
    return std::get<vision::Refusal>(answer.get()).message.starts_with("other clients");
  };
  EXPECT_EQ(std::ranges::count_if(slow, has_given_way), 1);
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
