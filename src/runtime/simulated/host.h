#pragma once

#include "runtime/runtime.h"
#include "runtime/simulated/fabric.h"
#include "runtime/simulated/host_clock.h"
#include "runtime/simulated/memory_disk.h"
#include "runtime/simulated/seeded_spare_cores.h"

namespace mosaic::simulated {

// A place on a machine that runs one peer at a time. Its `Runtime` stays valid across crashes: to restart, build a new
// peer on it.
class Host final : private Network, private Workers, private Log {
 public:
  using LogSink = std::function<void(Address host, bool warning, std::string_view line)>;

  Host(Clock& timeline, Fabric& fabric, Machine& machine, Address address, uint64_t seed, LogSink log);
  ~Host() override { fabric_.detach(address_); }

  Runtime& runtime() { return runtime_; }
  Address address() const { return address_; }
  // For pauses and drift.
  HostClock& clock() { return clock_; }
  // For old, empty, damaged, slow and full disks.
  MemoryDisk& disk() { return disk_; }
  SeededSpareCores& spare_cores() { return spare_cores_; }
  // For a thin, lossy or narrow line that the machine's other hosts do not share.
  Line& line() { return line_; }
  Machine& machine() { return machine_; }
  uint64_t datagrams_sent() const { return datagrams_sent_; }

  // Ends the process as kill -9 does: no event of this run is ever delivered. `destroy` must destroy whatever was built
  // on the runtime, unless that is gone already; nothing that it sends or writes takes effect.
  // REQUIRES: not called from one of this host's own callbacks.
  void crash(const std::function<void()>& destroy = {}) { end_process(destroy, false); }
  // As `crash`, and what was not synced is dropped or torn.
  void power_cut(const std::function<void()>& destroy = {}) { end_process(destroy, true); }

  void move_to(Address address);

 private:
  void end_process(const std::function<void()>& destroy, bool power_lost);
  void attach();
  void use_processor(size_t datagrams);
  void deliver(Address from, std::string_view datagram, Duration waited);

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return waited_; }
  Future<> run(std::function<void()> work) override;
  void info(std::string_view line) override { log_(address_, false, line); }
  void warn(std::string_view line) override { log_(address_, true, line); }

  Fabric& fabric_;
  Machine& machine_;
  Line line_;
  uint64_t datagrams_sent_ = 0;
  Address address_;
  LogSink log_;
  SeededRandom random_;
  HostClock clock_;
  MemoryDisk disk_;
  SeededSpareCores spare_cores_{clock_, random_};
  Receiver receiver_;
  Duration waited_{};
  Runtime runtime_;
};

}  // namespace mosaic::simulated
