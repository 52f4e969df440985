// The x86 extensions that this layer's kernels are compiled for, each beside the test of whether the processor has it.
#pragma once

#ifdef __x86_64__

#define MOSAIC_AVX2 [[gnu::target("avx2")]]
#define MOSAIC_AVX512 [[gnu::target("avx512f,avx512bw,avx512vl,avx512vnni")]]
#define MOSAIC_AVX512_BYTES [[gnu::target("avx512f,avx512bw,avx512vl,avx512vnni,avx512vbmi,avx512vbmi2,bmi2")]]

namespace mosaic::vision {

inline bool has_avx2() { return __builtin_cpu_supports("avx2"); }

inline bool has_avx512() {
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
         __builtin_cpu_supports("avx512vnni");
}

inline bool has_avx512_bytes() {
  return has_avx512() && __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2") &&
         __builtin_cpu_supports("bmi2");
}

}  // namespace mosaic::vision

#endif
