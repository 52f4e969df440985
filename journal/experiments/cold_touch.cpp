// What a process pays for memory that it last touched before a sleep, while many others share its cores.
// Each wake-up follows a chain of 400 cache lines. See ../warm-wake-ups.md.
//   clang++-19 -std=c++20 -O2 cold_touch.cpp && taskset -c 0-3 ./a.out
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <numeric>
#include <random>
#include <vector>

enum Warming { nothing, each_page, each_line, each_line_to_l2, whole, whole_to_l2, whole_by_loads };
struct Variant {
  const char* name;
  int pages;
  int among;
  Warming warming;
  bool has_huge_pages = false;
};
constexpr Variant kVariants[] = {{"128 pages of 4 MiB", 128, 1024, nothing},
                                 {"  in huge pages", 128, 1024, nothing, true},
                                 {"  a line of each page prefetched", 128, 1024, each_page},
                                 {"  the lines prefetched", 128, 1024, each_line},
                                 {"  the lines prefetched to L2", 128, 1024, each_line_to_l2},
                                 {"16 pages in a row", 16, 16, nothing},
                                 {"  prefetched whole", 16, 16, whole},
                                 {"  prefetched whole to L2", 16, 16, whole_to_l2},
                                 {"  loaded whole", 16, 16, whole_by_loads}};
constexpr int kProcessesEach = 30;
constexpr int kPage = 4096;
constexpr int kLine = 64;

long median_nanoseconds(const Variant& variant, std::mt19937 random) {
  char* memory = static_cast<char*>(aligned_alloc(2 << 20, 4 << 20));
  if (variant.has_huge_pages) madvise(memory, 4 << 20, MADV_HUGEPAGE);
  memset(memory, 1, 4 << 20);
  std::vector<int> pages(variant.among);
  std::iota(pages.begin(), pages.end(), 0);
  std::ranges::shuffle(pages, random);
  pages.resize(variant.pages);
  std::ranges::sort(pages);
  std::vector<char*> lines;
  for (int page : pages)
    for (int offset = 0; offset < kPage; offset += kLine) lines.push_back(memory + page * kPage + offset);
  std::ranges::shuffle(lines, random);
  lines.resize(400);
  char* first = nullptr;
  for (char* line : lines) {
    memcpy(line, &first, sizeof first);
    first = line;
  }
  std::ranges::sort(lines);

  const Warming warming = variant.warming;
  char* const end = memory + variant.among * kPage;
  std::vector<long> took(60);
  sleep(1);
  for (long& one : took) {
    usleep(20'000 + random() % 40'000);
    std::chrono::steady_clock::now();
    const auto began = std::chrono::steady_clock::now();
    if (warming == each_page) for (int page : pages) __builtin_prefetch(memory + page * kPage + page % 64 * kLine);
    if (warming == each_line) for (char* line : lines) __builtin_prefetch(line);
    if (warming == each_line_to_l2) for (char* line : lines) __builtin_prefetch(line, 0, 2);
    if (warming == whole) for (char* at = memory; at < end; at += kLine) __builtin_prefetch(at);
    if (warming == whole_to_l2) for (char* at = memory; at < end; at += kLine) __builtin_prefetch(at, 0, 2);
    if (warming == whole_by_loads) for (volatile char* at = memory; at < end; at += kLine) (void)*at;
    for (char* line = first; line != nullptr;) line = *reinterpret_cast<char* volatile*>(line);
    one = (std::chrono::steady_clock::now() - began).count();
  }
  std::ranges::sort(took);
  return took[took.size() / 2];
}

int main() {
  constexpr size_t kCount = std::size(kVariants);
  auto* sums = static_cast<std::atomic<long>*>(mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  for (size_t process = 0; process < kCount * kProcessesEach; ++process) {
    if (fork() == 0) {
      sums[process % kCount] += median_nanoseconds(kVariants[process % kCount], std::mt19937(process));
      _exit(0);
    }
  }
  while (wait(nullptr) > 0) {}
  for (size_t i = 0; i < kCount; ++i) printf("%6.1f us  %s\n", sums[i] / 1e3 / kProcessesEach, kVariants[i].name);
}
