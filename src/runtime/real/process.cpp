#include "runtime/real/process.h"

#include <fmt/chrono.h>
#include <malloc.h>
#include <sodium.h>

#include <array>

#include "runtime/check.h"
#include "runtime/real/folder_disk.h"
#include "runtime/real/mapping_faults.h"
#include "runtime/real/spare_threads.h"
#include "runtime/real/udp_socket.h"

namespace mosaic::real {
namespace {

class SystemRandom final : public Random {
 public:
  SystemRandom() { check(sodium_init() >= 0, "libsodium starts"); }

  uint64_t operator()() override {
    if (left_ == 0) {
      randombytes_buf(pool_.data(), sizeof pool_);
      left_ = pool_.size();
    }
    return pool_[--left_];
  }

 private:
  std::array<uint64_t, 128> pool_{};
  size_t left_ = 0;
};

// May be used from any thread.
class StandardErrorLog final : public Log {
 public:
  void info(std::string_view line) override { write("", line); }
  void warn(std::string_view line) override { write("warning: ", line); }

 private:
  static void write(std::string_view level, std::string_view line) {
    const auto now = std::chrono::system_clock::now();
    const std::string text = fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z {}{}\n", fmt::gmtime(now),
                                         now.time_since_epoch() / 1ms % 1000, level, line);
    // Unlike fmt::print, this does not throw when the log's disk is full.
    std::fwrite(text.data(), 1, text.size(), stderr);
  }
};

// During a bulk load and its merges, glibc would keep about 15 MiB of freed pages. On a full-size peer this holds up
// allocations for about 2 ms (journal/peer-memory.md).
void return_freed_memory() { malloc_trim(0); }

class WorkerThreads final : public Workers {
 public:
  explicit WorkerThreads(EventLoop& loop)
      : threads_(loop, {.name = "mosaic-work", .max_threads = 2, .niceness = 10, .tidy = return_freed_memory}) {}

  Future<> run(std::function<void()> work) override {
    return threads_.run<std::monostate>([work = std::move(work)] {
      work();
      return std::monostate();
    });
  }

 private:
  HelperThreads threads_;
};

}  // namespace

struct Process::Parts {
  explicit Parts(const Options& options)
      : disk(loop, log, options.data),
        socket(loop, loop.io(), options.listen, [this](const auto& job) { return spare_threads.try_start(job); }),
        impaired(socket, loop, random, options.impairment),
        workers(loop),
        spare_threads(loop, options.cores),
        runtime{.clock = loop,
                .random = random,
                .network = options.impairment == Impairment() ? static_cast<Network&>(socket) : impaired,
                .disk = disk,
                .workers = workers,
                .spare_cores = spare_threads,
                .log = log} {}

  EventLoop loop;
  SystemRandom random;
  StandardErrorLog log;
  FolderDisk disk;
  UdpSocket socket;
  ImpairedNetwork impaired;
  WorkerThreads workers;
  SpareThreads spare_threads;
  Runtime runtime;
};

Process::Process(const Options& options) : parts_(std::make_unique<Parts>(options)) {
  // Left to adapt, glibc raises these limits to 32 MiB and more, and keeps the buffers of every merge for good.
  mallopt(M_MMAP_THRESHOLD, 128 << 10);
  mallopt(M_TRIM_THRESHOLD, 1 << 20);
  handle_mapping_faults(
      "If it stays unreadable on a sound disk, delete it and start the peer again, and other peers will supply what it "
      "held.\n");
  if (const size_t granted = parts_->socket.receive_buffer_bytes(); granted < UdpSocket::kBufferBytes) {
    parts_->log.warn(fmt::format(
        "the kernel gives the socket only {} KiB, so a large network's bursts of replies can overflow it and "
        "slow searches. Run `sysctl net.core.rmem_max={}`, and start this peer again",
        granted >> 10, UdpSocket::kBufferBytes));
  }
}

Process::~Process() = default;

Runtime& Process::runtime() { return parts_->runtime; }

Address Process::address() const { return parts_->socket.address(); }

std::span<const uint64_t> Process::datagrams_sent() const { return parts_->socket.datagrams_sent(); }

boost::asio::io_context& Process::io() { return parts_->loop.io(); }

void Process::run() { parts_->loop.run(); }

void Process::stop() { parts_->loop.io().stop(); }

}  // namespace mosaic::real
