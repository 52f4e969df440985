// A fault interrupts only code that reads a mapped file, which never holds the lock below. The handler allocates
// nothing.
#include "runtime/real/mapping_faults.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>
#include <tuple>
#include <utility>

#include "runtime/clock.h"

namespace mosaic::real {
namespace {

// For the first bad page of a mapping only, or a bad stretch would hold the peer up for minutes.
constexpr int kRetries = 4;
constexpr Duration kRetryDelay = 250ms;

struct Watched {
  size_t size = 0;
  std::filesystem::path file;
  ino_t inode = 0;
  bool may_have_zeros = true;
  int retries_left = kRetries;
};

struct Watch {
  std::mutex mutex;
  std::string_view advice;
  size_t failed_pages = 0;
  // By their starts.
  std::map<const char*, Watched> mappings;
};

// Never destroyed, since mappings may outlive other static objects.
Watch& watch() {
  static auto* const kWatch = new Watch;
  return *kWatch;
}

// Reads past the cache, where a page may linger after its disk has gone. What lies beyond the file's end is zeros.
bool read_page(int file, off_t offset, void* page) {
  std::fill_n(static_cast<char*>(page), getpagesize(), 0);
  return pread(file, page, getpagesize(), offset) >= 0;
}

bool can_read_elsewhere(const Watched& mapping, int file, void* page) {
  const auto last = static_cast<off_t>((mapping.size - 1) / getpagesize());
  return std::ranges::any_of(std::array<off_t, 3>{0, last / 2, last},
                             [&](off_t number) { return read_page(file, number * getpagesize(), page); });
}

// Fills `page` with the file's bytes, or with zeros if they are damaged. False if that cannot be told.
bool read_or_give_up(Watched& mapping, int file, off_t offset, void* page) {
  while (!read_page(file, offset, page)) {
    if (mapping.retries_left == 0) {
      if (!can_read_elsewhere(mapping, file, page)) {
        return false;
      }
      // The disk may have come back just now.
      if (!read_page(file, offset, page)) {
        std::fill_n(static_cast<char*>(page), getpagesize(), 0);
      }
      return true;
    }
    --mapping.retries_left;
    std::this_thread::sleep_for(kRetryDelay);
  }
  return true;
}

// Puts a private page in the place of the one at `offset`, in one step, since other threads may be reading there.
bool replace_page(const char* start, Watched& mapping, off_t offset) {
  const size_t size = getpagesize();
  void* page = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int file = open(mapping.file.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  struct stat status{};
  const bool is_same_file = file >= 0 && fstat(file, &status) == 0 && status.st_ino == mapping.inode;
  const bool is_replaced = page != MAP_FAILED && is_same_file && read_or_give_up(mapping, file, offset, page) &&
                           mremap(page, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, start + offset) != MAP_FAILED;
  close(file);
  return is_replaced;
}

void print(std::string_view text) { std::ignore = write(STDERR_FILENO, text.data(), text.size()); }

void on_fault(int signal, siginfo_t* fault, void* /*context*/) {
  const int interrupted_error = errno;
  const auto* address = static_cast<const char*>(fault->si_addr);
  // Only a fault has an address, and not a signal that was sent. The lock is kept until the message is out.
  std::unique_lock lock(watch().mutex, std::defer_lock);
  if (fault->si_code == BUS_ADRERR) {
    lock.lock();
    if (const auto after = watch().mappings.upper_bound(address); after != watch().mappings.begin()) {
      auto& [start, mapping] = *std::prev(after);
      if (const off_t offset = address - start; std::cmp_less(offset, mapping.size)) {
        if (mapping.may_have_zeros && replace_page(start, mapping, offset - (offset % getpagesize()))) {
          ++watch().failed_pages;
          errno = interrupted_error;
          return;
        }
        print("mosaic: cannot read ");
        print(mapping.file.native());
        print(": the disk is failing. The file was left as it is. ");
        print(watch().advice);
      }
    }
  }
  std::signal(signal, SIG_DFL);
  raise(signal);
}

}  // namespace

void handle_mapping_faults(std::string_view advice) {
  const std::lock_guard lock(watch().mutex);
  watch().advice = advice;
  struct sigaction action{};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  sigaction(SIGBUS, &action, nullptr);
}

void watch_mapping(std::string_view mapped, std::filesystem::path file, ino_t inode) {
  const std::lock_guard lock(watch().mutex);
  watch().mappings.insert_or_assign(mapped.begin(),
                                    Watched{.size = mapped.size(), .file = std::move(file), .inode = inode});
}

void forbid_zeros_in(std::string_view mapped) {
  const std::lock_guard lock(watch().mutex);
  if (const auto found = watch().mappings.find(mapped.begin()); found != watch().mappings.end()) {
    found->second.may_have_zeros = false;
  }
}

void forget_mapping(std::string_view mapped) {
  const std::lock_guard lock(watch().mutex);
  watch().mappings.erase(mapped.begin());
}

size_t count_failed_pages() {
  const std::lock_guard lock(watch().mutex);
  return watch().failed_pages;
}

}  // namespace mosaic::real
