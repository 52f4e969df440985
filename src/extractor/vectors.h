// Loops that are written once, and compiled for each width of vector. A vector's lanes are separate pixels, and no sum
// is reordered or fused, so every width gives the same bits.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "vision/instruction_sets.h"

// For whatever `with_vectors` runs, so that it is compiled for the instructions of its caller.
#define MOSAIC_KERNEL __attribute__((always_inline))

namespace mosaic::extractor {

// The floats in this processor's widest vector: 4, 8 or 16.
inline int most_lanes() {
#ifdef __x86_64__
  __builtin_cpu_init();
  if (!vision::has_avx2() || !__builtin_cpu_supports("bmi") || !__builtin_cpu_supports("bmi2")) {
    return 4;
  }
  return vision::has_avx512() && __builtin_cpu_supports("avx512dq") ? 16 : 8;
#else
  return 4;
#endif
}

// Tests halve it, to run what a lesser processor would.
inline int lanes_in_use = most_lanes();

#ifdef __x86_64__
[[gnu::target("avx512f,avx512bw,avx512vl,avx512dq,bmi,bmi2")]] void with_avx512(const auto& kernel) {
  kernel.template operator()<16>();
}
[[gnu::target("avx2,bmi,bmi2")]] void with_avx2(const auto& kernel) { kernel.template operator()<8>(); }
#endif

// `kernel` is a lambda such as `[&]<int kLanes>() MOSAIC_KERNEL {...}`.
void with_vectors(const auto& kernel) {
#ifdef __x86_64__
  if (lanes_in_use > 4) {
    lanes_in_use == 16 ? with_avx512(kernel) : with_avx2(kernel);
    return;
  }
#endif
  kernel.template operator()<4>();
}

template <typename Value, int kLanes>
using Vector __attribute__((ext_vector_type(kLanes))) = Value;

template <int kLanes, typename Value>
MOSAIC_KERNEL inline Vector<Value, kLanes> load(const Value* from) {
  Vector<Value, kLanes> values;
  __builtin_memcpy(&values, from, sizeof values);
  return values;
}

MOSAIC_KERNEL inline void store(auto values, void* to) { __builtin_memcpy(to, &values, sizeof values); }

// Each lane is converted as by a cast.
template <typename To, typename From, int kLanes>
MOSAIC_KERNEL inline Vector<To, kLanes> as(Vector<From, kLanes> values) {
  return __builtin_convertvector(values, Vector<To, kLanes>);
}

template <typename Values>
MOSAIC_KERNEL inline Values higher(Values one, Values other) {
  return one > other ? one : other;
}

template <typename Values>
MOSAIC_KERNEL inline Values lower(Values one, Values other) {
  return one < other ? one : other;
}

// A bit for each lane in which a comparison holds.
template <int kLanes>
MOSAIC_KERNEL inline uint32_t bits_of(Vector<int, kLanes> holds) {
  const auto flags = __builtin_convertvector(holds, Vector<bool, kLanes>);
  return __builtin_bit_cast(std::conditional_t<kLanes <= 8, uint8_t, uint16_t>, flags) & ((1U << kLanes) - 1);
}

// Lane `i` of the result is lane `kSource(i)` of the two, laid end to end.
template <auto kSource, typename Value, int kLanes>
MOSAIC_KERNEL inline Vector<Value, kLanes> shuffled(Vector<Value, kLanes> first, Vector<Value, kLanes> second) {
  return [&]<int... kLane>(std::integer_sequence<int, kLane...>) MOSAIC_KERNEL {
    return __builtin_shufflevector(first, second, kSource(kLane)...);
  }(std::make_integer_sequence<int, kLanes>());
}

// `first`, `first` + 1 and so on.
template <int kLanes>
MOSAIC_KERNEL inline Vector<float, kLanes> counting_from(int first) {
  constexpr float kCount[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return load<kLanes>(kCount) + static_cast<float>(first);
}

}  // namespace mosaic::extractor
