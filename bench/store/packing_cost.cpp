// How long packed codes are, and how long packing takes with each instruction set.
// packing_cost [FEATURES] takes a file of bench/density/make_features.py, or else synthetic images.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <fstream>

#include "vision/features_format.h"
#include "vision/packed_code.h"
#include "vision/synthetic/generator.h"

namespace mosaic::vision {
namespace {

constexpr size_t kImages = 2000;

std::vector<Code> read_codes(const char* path) {
  std::vector<Code> codes;
  const synthetic::Generator generator;
  std::ifstream file(path != nullptr ? path : "", std::ios::binary);
  const auto next_in_file = [&] {
    std::array<uint32_t, 2> number_and_size{};
    file.exceptions(std::ios::failbit);
    file.read(reinterpret_cast<char*>(number_and_size.data()), sizeof number_and_size);
    std::string bytes(number_and_size[1], 0);
    file.read(bytes.data(), std::ssize(bytes));
    return std::get<Features>(parse_features(bytes));
  };
  for (size_t image = 0; image < kImages; ++image) {
    const Features features = path != nullptr ? next_in_file() : generator.image(image);
    std::ranges::transform(features.descriptors, std::back_inserter(codes), encode);
  }
  return codes;
}

bool measure(const PackingKernels& kernels, const std::vector<Code>& codes) {
  const auto nanoseconds_for_each = [&](auto work) {
    const auto began = std::chrono::steady_clock::now();
    work();
    return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count() / codes.size();
  };
  std::string bytes(codes.size() * sizeof(Code), 0);
  bytes.clear();
  const double packing = nanoseconds_for_each(
      [&] { std::ranges::for_each(codes, [&](const Code& code) { bytes += kernels.pack(code).bytes(); }); });
  std::vector<Code> unpacked(codes.size());
  const double unpacking = nanoseconds_for_each([&] {
    ByteReader reader(bytes);
    Unpacker unpacker(kernels);
    std::ranges::for_each(unpacked, [&](Code& code) { unpacker.read(reader, code); });
    unpacker.finish();
  });
  const bool is_right = unpacked == codes;
  fmt::print("{}: {:.1f} bytes a code, {:.0f} ns to pack and {:.0f} ns to unpack{}\n", kernels.name,
             static_cast<double>(bytes.size()) / codes.size(), packing, unpacking, is_right ? "" : ", WRONGLY");
  return is_right;
}

}  // namespace
}  // namespace mosaic::vision

int main(int count, char** arguments) try {
  using namespace mosaic::vision;
  const std::vector<Code> codes = read_codes(count > 1 ? arguments[1] : nullptr);
  return std::ranges::all_of(supported_packing_kernels(), [&](const auto& one) { return measure(one, codes); }) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
