#include <csignal>
#include <fstream>
#include <thread>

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

TEST_F(RealProcess, MappingOutlivesItsFile) {
  ASSERT_TRUE(runtime().disk.create("list")->append("kept"));
  const auto mapping = runtime().disk.map("list");
  ASSERT_NE(runtime().disk.create("list"), nullptr);
  EXPECT_EQ(runtime().disk.map("list")->bytes(), "");
  runtime().disk.remove("list");
  EXPECT_EQ(mapping->bytes(), "kept");
}

TEST_F(RealProcess, NamesAMappedFileThatCannotBeRead) {
  std::ofstream(folder / "data/list") << "lost";
  const auto mapping = runtime().disk.map("list");
  std::filesystem::resize_file(folder / "data/list", 0);
  EXPECT_EXIT(std::exit(mapping->bytes().front()), testing::KilledBySignal(SIGBUS), "cannot read /.*/data/list: ");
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
