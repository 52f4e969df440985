// What a random read from a mapped file costs, by the size of the writes that made the file.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <random>
#include <string>
double cpu() {
  timespec t;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
int main() {
  for (size_t c : {262000, 262144, 2097152, 2097152}) {
    std::string b(c, 'x');
    size_t n = (1 << 30) / c * c;
    double a = cpu();
    int f = open("w.tmp", O_RDWR | O_CREAT | O_TRUNC, 0600);
    for (size_t i = 0; i < n; i += c) write(f, b.data(), c);
    fdatasync(f);
    double w = cpu();
    char* p = (char*)mmap(0, n, PROT_READ, MAP_SHARED, f, 0);
    long x = 0;
    for (size_t i = 0; i < n; i += 4096) x += p[i];
    printf("piece %zu write %.2f ns/B map %.3f:", c, (w - a) / n, (cpu() - w) / n);
    std::mt19937_64 r(1);
    for (size_t len : {64, 256, 1024, 4096})
      for (size_t pf : {size_t(256), len}) {
        if (len <= 256 && pf != len) continue;
        double s = cpu();
        int N = 3000;
        for (int i = 0; i < N; i++) {
          long* q[32];
          for (auto& e : q) {
            e = (long*)(p + r() % (n - 8192) / 64 * 64);
            for (size_t o = 0; o < pf; o += 64) __builtin_prefetch((char*)e + o);
          }
          for (auto e : q)
            for (size_t o = 0; o < len / 8; o++) x += e[o];
        }
        printf(" %zu/%zu:%.0f", len, pf, (cpu() - s) / N / 32);
      }
    printf(" %ld\n", x & 1);
    fflush(stdout);
    system(("grep FilePmd /proc/" + std::to_string(getpid()) + "/smaps_rollup").c_str());
    munmap(p, n);
    close(f);
    unlink("w.tmp");
  }
}
