#include "runtime/simulated/host.h"

namespace mosaic::simulated {

Host::Host(Clock& timeline, Fabric& fabric, Machine& machine, Address address, uint64_t seed, LogSink log)
    : fabric_(fabric),
      machine_(machine),
      line_(timeline),
      address_(address),
      log_(std::move(log)),
      random_(seed),
      // No two hosts' clocks agree, so code that compares them fails.
      clock_(timeline, Time(random_.between(1h, 1000h))),
      disk_(clock_, machine.drive, random_()),
      runtime_{.clock = clock_,
               .random = random_,
               .network = *this,
               .disk = disk_,
               .workers = *this,
               .spare_cores = spare_cores_,
               .log = *this} {
  attach();
}

void Host::attach() {
  const auto receive = [this](Address from, std::string_view datagram) {
    if (is_patient(datagram)) {
      // A real peer reads them at least this often.
      const Time now = clock_.now();
      clock_.schedule(now + kLongestPatientWait - (now.time_since_epoch() % kLongestPatientWait),
                      [this, from, now, kept = std::string(datagram)] { deliver(from, kept, clock_.now() - now); });
      return;
    }
    clock_.interrupt([&] { deliver(from, datagram, {}); },
                     [&] {
                       return [this, from, kept = std::string(datagram), arrived = clock_.now() - clock_.busy_for()] {
                         deliver(from, kept, clock_.now() - arrived);
                       };
                     });
  };
  fabric_.attach(address_, receive, {.own = &line_, .shared = &machine_.line});
}

void Host::use_processor(size_t datagrams) {
  const Duration busy = clock_.busy_for();
  clock_.spend(machine_.processor.serve(datagrams, busy) - busy);
}

void Host::deliver(Address from, std::string_view datagram, Duration waited) {
  if (receiver_) {
    // The datagram lies in the socket until the process gets its turn.
    waited_ = waited + std::max(machine_.processor.backlog() - clock_.busy_for(), Duration::zero());
    use_processor(1);
    receiver_(from, datagram);
  }
}

void Host::move_to(Address address) {
  fabric_.detach(address_);
  address_ = address;
  attach();
}

void Host::end_process(const std::function<void()>& destroy, bool power_lost) {
  disk_.frozen_ = true;
  if (destroy) {
    destroy();
  }
  clock_.reset();
  receiver_ = nullptr;
  disk_.frozen_ = false;
  disk_.end_process(power_lost);
}

void Host::send(Address to, std::string_view datagrams) {
  if (!disk_.frozen_) {
    const size_t count = (datagrams.size() + kMaxDatagramBytes - 1) / kMaxDatagramBytes;
    datagrams_sent_ += count;
    use_processor(count);
    fabric_.send(address_, to, datagrams, clock_.busy_for());
  }
}

Future<> Host::run(std::function<void()> work) {
  const Promise<> done(clock_);
  clock_.schedule(clock_.now() + random_.between(100us, 20ms), [done, work = std::move(work)] {
    work();
    done.set();
  });
  return done.future();
}

}  // namespace mosaic::simulated
