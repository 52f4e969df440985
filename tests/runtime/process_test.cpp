#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "runtime/real/doze.h"
#include "runtime/real/folder_disk.h"
#include "runtime/real/mapping_faults.h"
#include "tests/runtime/real_process.h"

namespace mosaic::real {
namespace {

TEST_F(RealProcess, RunsPostsThenTimersInOrder) {
  Clock& clock = runtime().clock;
  std::string order;
  const Time last = clock.now() + 3ms;
  clock.schedule(last, [&] {
    order += 'd';
    EXPECT_GE(clock.now(), last);
    process->stop();
  });
  clock.cancel(clock.schedule(last - 1ms, [&] { order += 'x'; }));
  clock.schedule(last - 3ms, [&] {
    order += 'b';
    clock.post([&] { order += 'c'; });
  });
  clock.post([&] { order += 'a'; });
  process->run();
  EXPECT_EQ(order, "abcd");
}

TEST_F(RealProcess, RunsALooseTimerAtTheNextWakeUpOrWhenItsSlackEnds) {
  Clock& clock = runtime().clock;
  const Time start = clock.now();
  std::string order;
  clock.schedule_loosely(start + 1ms, 1h, [&] { order += "rider "; });
  clock.cancel(clock.schedule_loosely(start + 1ms, 1h, [&] { order += "cancelled "; }));
  clock.schedule(start + 5ms, [&] {
    clock.schedule_loosely(clock.now() + 1ms, 20ms, [&] {
      order += "last";
      process->stop();
    });
  });
  clock.schedule_loosely(start + 1h, 1h, [&] { order += "unripe "; });
  process->run();
  EXPECT_EQ(order, "rider last");
  EXPECT_GE(clock.now() - start, 26ms);
}

TEST_F(RealProcess, DeliversABurstAsItsDatagrams) {
  std::vector<std::string> sent;
  std::string burst;
  for (int i = 0; i < 60; ++i) {
    burst += sent.emplace_back(i == 59 ? 10 : kMaxDatagramBytes, static_cast<char>(i));
  }
  std::vector<std::string> received;
  runtime().network.set_receiver([&](Address from, std::string_view datagram) {
    EXPECT_EQ(from, process->address());
    received.emplace_back(datagram);
    if (received.size() == sent.size()) {
      process->stop();
    }
  });
  runtime().network.send(process->address(), burst);
  process->run();
  EXPECT_TRUE(received == sent);
}

TEST_F(RealProcess, DeliversSendsThatLeaveTogetherInOrderPastOneThatFails) {
  Network& network = runtime().network;
  std::vector<std::string> sent;
  std::vector<std::string> received;
  network.set_receiver([&](Address /*from*/, std::string_view datagram) {
    received.emplace_back(datagram);
    if (received.size() == sent.size()) {
      process->stop();
    }
  });
  {
    const SendTogether outer(network);
    for (char i = 0; i < 50; ++i) {
      const SendTogether inner(network);
      std::string burst = i % 5 == 0 ? sent.emplace_back(kMaxDatagramBytes, i) : "";
      burst += sent.emplace_back(1 + i, i);
      network.send(process->address(), burst);
      // The kernel refuses port 0.
      network.send(kAnyLoopbackPort, burst);
    }
  }
  process->run();
  EXPECT_TRUE(received == sent);
}

TEST_F(RealProcess, LeavesPatientDatagramsInTheirSocketForAWhile) {
  Network& network = runtime().network;
  const Address self = process->address();
  const std::string patient(1, static_cast<char>(patient_mark(1)));
  std::string order;
  network.set_receiver([&](Address /*from*/, std::string_view datagram) {
    order += is_patient(datagram) ? "p" : datagram;
    if (order.ends_with("pA") || order.ends_with("Bp")) {
      process->stop();
    }
    if (order == "pppppppp") {
      network.send(self, "A");
    }
  });
  for (int i = 0; i < 8; ++i) {
    network.send(self, patient);
  }
  process->run();
  network.send(self, patient);
  network.send(self, "B");
  process->run();
  EXPECT_EQ(order, "ppppppppABp");
}

TEST(Doze, PaysOnlyWhilePacketsKeepComingAndShortensBeforeASocketCouldFill) {
  for (const int per_second : {1, 30, 1000, 50'000}) {
    Doze doze;
    Time now(1h);
    for (; now < Time(1h + 5s); now += Duration(1s) / per_second) {
      doze.count(now, 1);
    }
    EXPECT_EQ(doze.pays(), per_second > 1);
    EXPECT_EQ(doze.length() == kLongestPatientWait, per_second <= 30);
    EXPECT_LT(doze.length() * per_second / 1s, 64);
    doze.count(now + 15s, 0);
    EXPECT_FALSE(doze.pays());
  }
}

TEST_F(RealProcess, KeepsFilesAcrossRuns) {
  {
    const auto file = runtime().disk.create("log");
    ASSERT_TRUE(file->append("one two"));
    ASSERT_TRUE(wait(file->sync()));
  }
  const Future<bool> earlier = runtime().disk.replace("state", "old");
  ASSERT_TRUE(wait(runtime().disk.replace("state", "new")));
  process.emplace(Options{.data = folder / "data", .listen = kAnyLoopbackPort});
  EXPECT_EQ(runtime().disk.list(), (std::vector<std::string>{"log", "state"}));
  EXPECT_EQ(runtime().disk.map("log")->bytes(), "one two");
  EXPECT_EQ(runtime().disk.map("state")->bytes(), "new");
  EXPECT_EQ(runtime().disk.map("missing"), nullptr);
}

TEST_F(RealProcess, DoesNotTakeWhatItCannotReadForMissing) {
  Disk& disk = runtime().disk;
  ASSERT_TRUE(wait(disk.replace("state", "kept")));
  std::filesystem::create_symlink(folder / "unmounted/list", folder / "data/list");
  EXPECT_EQ(disk.list(), (std::vector<std::string>{"list", "state"}));
  EXPECT_THROW(disk.map("list"), UnreadableFile);

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const rlimit none{0, files.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  EXPECT_THROW(disk.map("state"), UnreadableFile);
  EXPECT_THROW(disk.list(), UnreadableFile);
  setrlimit(RLIMIT_NOFILE, &files);
  EXPECT_EQ(disk.map("state")->bytes(), "kept");
}

TEST_F(RealProcess, PadsASyncedFileOfSmallAppendsWithZerosThatLaterOnesReplace) {
  const std::unique_ptr<AppendFile> file = runtime().disk.create("log");
  std::string appended(20'000, 'x');
  file->append_soon(appended);
  file->append_soon("y");
  appended += "y";
  EXPECT_TRUE(runtime().disk.map("log")->bytes() == appended);
  EXPECT_TRUE(wait(file->sync()));
  std::set<size_t> sizes;
  for (int i = 0; i < 500; ++i) {
    const std::string bytes(i == 250 ? 100'000 : 1000, static_cast<char>(1 + (i % 100)));
    appended += bytes;
    file->append_soon(bytes);
    const std::shared_ptr<const MappedFile> mapped = runtime().disk.map("log");
    const size_t size = mapped->bytes().size();
    ASSERT_LE(size, 2 * appended.size());
    ASSERT_TRUE(mapped->bytes() == appended + std::string(size - appended.size(), '\0'));
    sizes.insert(size);
  }
  EXPECT_TRUE(wait(file->sync()));
  EXPECT_EQ(file->size(), appended.size());
  EXPECT_LT(sizes.size(), 20);
}

TEST_F(RealProcess, MappingOutlivesItsFile) {
  ASSERT_TRUE(runtime().disk.create("list")->append("kept"));
  const auto mapping = runtime().disk.map("list");
  ASSERT_NE(runtime().disk.create("list"), nullptr);
  EXPECT_EQ(runtime().disk.map("list")->bytes(), "");
  runtime().disk.remove("list");
  EXPECT_EQ(mapping->bytes(), "kept");
}

size_t cached_pages(std::string_view mapped) {
  std::vector<unsigned char> cached(mapped.size() / getpagesize());
  EXPECT_EQ(mincore(const_cast<char*>(mapped.data()), mapped.size(), cached.data()), 0);
  return std::ranges::count_if(cached, [](unsigned char flags) { return (flags & 1) != 0; });
}

TEST_F(RealProcess, ScatteredReadFetchesOnePageAndReadAheadTheWholePart) {
  constexpr size_t kBytes = size_t{32} << 20;
  ASSERT_TRUE(wait(runtime().disk.replace("list", std::string(kBytes, 'x'))));
  const int file = open((folder / "data/list").c_str(), O_RDONLY);
  ASSERT_GE(file, 0);
  posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  close(file);
  const auto mapping = runtime().disk.map("list");
  const std::string_view bytes = mapping->bytes();
  if (cached_pages(bytes) > 0) {
    GTEST_SKIP() << "this file system keeps its files in memory";
  }
  mapping->expect_scattered_reads();
  EXPECT_EQ(bytes[kBytes / 2], 'x');
  EXPECT_EQ(cached_pages(bytes), 1);
  EXPECT_TRUE(mapping->is_cached(&bytes[(kBytes / 2) + 1]));
  EXPECT_FALSE(mapping->is_cached(&bytes[(kBytes / 2) - 1]));

  mapping->read_ahead(bytes.substr(1, (kBytes / 2) - 1));
  const auto disk_waits = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_majflt;
  };
  const auto waits_before = disk_waits();
  EXPECT_EQ(bytes.substr(0, kBytes / 2).find('y'), std::string_view::npos);
  // Without reading ahead, each of 4,096 pages would be one.
  EXPECT_LT(disk_waits() - waits_before, 100);
  EXPECT_EQ(cached_pages(bytes.substr(kBytes / 2)), 1);
}

TEST_F(RealProcess, NamesAMappedFileWhoseReadersWouldNotNoticeItsLoss) {
  std::ofstream(folder / "data/list") << "lost";
  const auto mapping = runtime().disk.map("list");
  mapping->expect_unchecked_reads();
  std::filesystem::resize_file(folder / "data/list", 0);
  EXPECT_EXIT(std::exit(mapping->bytes().front()), testing::KilledBySignal(SIGBUS), "cannot read /.*/data/list: ");
}

TEST_F(RealProcess, CountsAPageThatItReadsAsZeros) {
  std::ofstream(folder / "data/log") << "lost";
  const auto mapping = runtime().disk.map("log");
  std::filesystem::resize_file(folder / "data/log", 0);
  const size_t before = count_failed_pages();
  EXPECT_EQ(mapping->bytes().front(), '\0');
  EXPECT_EQ(count_failed_pages(), before + 1);
}

TEST_F(RealProcess, EndsRatherThanSyncAFileThatWasDeleted) {
  const std::unique_ptr<AppendFile> log = runtime().disk.create("log");
  ASSERT_TRUE(log->append("saved") && wait(log->sync()));
  std::filesystem::remove_all(folder / "data");
  log->append_soon("on no disk");
  EXPECT_THROW(wait(log->sync()), std::runtime_error);
}

TEST_F(RealProcess, EndsWhenAFileIsDeletedWhileItIsIdleButNotForItsOwnRemovals) {
  Disk& disk = runtime().disk;
  const auto pause = [this] {
    const Promise<bool> over(runtime().clock);
    runtime().clock.schedule(runtime().clock.now() + (2 * FolderDisk::kRollCallInterval), [over] { over.set(true); });
    wait(over.future());
  };
  const std::unique_ptr<AppendFile> old = disk.create("old");
  disk.remove("old");
  ASSERT_TRUE(disk.create("list")->append("kept") && wait(old->sync()));
  const auto mapping = disk.map("list");
  EXPECT_NO_THROW(pause());
  std::filesystem::remove(folder / "data/list");
  EXPECT_THROW(pause(), std::runtime_error);
}

TEST_F(RealProcess, WorksOffThePeersThread) {
  std::thread::id worker = std::this_thread::get_id();
  wait(runtime().workers.run([&] { worker = std::this_thread::get_id(); }));
  EXPECT_NE(worker, std::this_thread::get_id());
}

TEST_F(RealProcess, RefusesAFolderOrAnAddressInUse) {
  EXPECT_THROW(Process({.data = folder / "data", .listen = kAnyLoopbackPort}), std::runtime_error);
  EXPECT_THROW(Process({.data = folder / "other", .listen = process->address()}), std::runtime_error);
}

}  // namespace
}  // namespace mosaic::real
