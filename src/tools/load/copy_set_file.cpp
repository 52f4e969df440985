#include "tools/load/copy_set_file.h"

#include <fmt/core.h>

#include <fstream>
#include <numeric>
#include <span>
#include <stdexcept>

#include "runtime/bytes.h"

namespace mosaic::tools::load {
namespace {

template <Packed T>
std::vector<T> read_values(std::istream& input, size_t count) {
  std::vector<T> values(count);
  input.read(reinterpret_cast<char*>(values.data()), count * sizeof(T));
  return values;
}

uint64_t header_bytes(uint64_t images) { return (1 + 2 * images) * sizeof(uint32_t); }

}  // namespace

CopySetFile::CopySetFile(std::filesystem::path path) : path_(std::move(path)) {
  const uint64_t file_bytes = std::filesystem::file_size(path_);
  std::ifstream input(path_, std::ios::binary);
  const uint32_t images = read_values<uint32_t>(input, 1).front();
  starts_.push_back(header_bytes(images));
  if (starts_.back() <= file_bytes) {
    for (const uint32_t count : read_values<uint32_t>(input, images)) {
      starts_.push_back(starts_.back() + (count * sizeof(vision::Descriptor)));
    }
    truth_ = read_values<uint32_t>(input, images);
  }
  if (!input || starts_.back() != file_bytes) {
    throw std::runtime_error(fmt::format("{} is cut short, or is no file of a copy set", path_.string()));
  }
}

void CopySetFile::write(const std::filesystem::path& path, size_t images,
                        const std::function<vision::Features(uint64_t)>& image_at) {
  std::vector<uint32_t> header(1 + (2 * images), images);
  std::iota(header.end() - images, header.end(), 0);
  std::ofstream output(path, std::ios::binary);
  output.seekp(header_bytes(images));
  for (size_t position = 0; position < images; ++position) {
    const vision::Features features = image_at(position);
    header[1 + position] = features.descriptors.size();
    output << bytes_of_all<vision::Descriptor>(features.descriptors);
  }
  if (!(output.seekp(0) << bytes_of_all<uint32_t>(header) << std::flush)) {
    throw std::runtime_error("cannot write " + path.string());
  }
}

vision::Features CopySetFile::image(size_t position) const {
  std::ifstream input(path_, std::ios::binary);
  input.seekg(starts_[position]);
  const size_t count = (starts_[position + 1] - starts_[position]) / sizeof(vision::Descriptor);
  vision::Features features{.descriptors = read_values<vision::Descriptor>(input, count)};
  if (!input) {
    throw std::runtime_error("cannot read " + path_.string());
  }
  return features;
}

}  // namespace mosaic::tools::load
