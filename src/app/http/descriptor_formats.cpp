#include "app/http/descriptor_formats.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <optional>

#include "runtime/bytes.h"

namespace mosaic::app {

namespace {

using search::bad_request;
using search::Failure;
using vision::kDimensions;

constexpr std::string_view kNpyMagic = "\x93NUMPY";
// NumPy itself reads none that is longer.
constexpr size_t kMaxNpyHeaderBytes = 10000;
// RootSIFT's or a unit vector's values would all round to 0 or 1, and then every image would look the same.
constexpr float kLargestUnitValue = 1.0F;

enum class Element : uint8_t { byte, little_float, big_float };

size_t size_of(Element element) { return element == Element::byte ? 1 : sizeof(float); }

// A table of numbers, in which row r and column c start at byte r * row_step + c * column_step.
struct Matrix {
  std::string_view bytes;
  Element element;
  size_t rows;
  size_t row_step;
  size_t column_step;

  float at(size_t row, size_t column) const {
    ByteReader reader(bytes.substr((row * row_step) + (column * column_step)));
    if (element == Element::byte) {
      return reader.read<uint8_t>();
    }
    const auto bits = reader.read<uint32_t>();
    return std::bit_cast<float>(element == Element::big_float ? __builtin_bswap32(bits) : bits);
  }
};

std::optional<Failure> check_count(size_t rows) {
  if (rows == 0) {
    return Failure{Failure::Kind::no_features, "there are no descriptors; send at least one"};
  }
  if (rows > vision::kMaxDescriptors) {
    return Failure{Failure::Kind::too_large,
                   fmt::format("{} descriptors are over the limit of {} for one image; about 300 are enough", rows,
                               vision::kMaxDescriptors)};
  }
  return std::nullopt;
}

ParsedDescriptors read_matrix(const Matrix& matrix) {
  if (std::optional<Failure> failure = check_count(matrix.rows)) {
    return *failure;
  }
  std::vector<vision::Descriptor> descriptors(matrix.rows);
  float largest = 0;
  bool fractions = false;
  for (size_t row = 0; row < matrix.rows; ++row) {
    for (size_t column = 0; column < kDimensions; ++column) {
      const float value = matrix.at(row, column);
      if (std::isnan(value) || value < 0 || value > 255) {
        return bad_request(fmt::format("descriptor {} holds {}; SIFT values run from 0 to 255", row, value));
      }
      descriptors[row][column] = static_cast<uint8_t>(std::lround(value));
      largest = std::max(largest, value);
      fractions = fractions || value != static_cast<float>(descriptors[row][column]);
    }
  }
  if (fractions && largest <= kLargestUnitValue) {
    return bad_request(
        "all values lie between 0 and 1; send SIFT's own range of 0 to 255 (multiply unit vectors by 512)");
  }
  return descriptors;
}

// Reads the Python dictionary at the head of a .npy file. Only the three keys that NumPy writes are allowed.
class NpyHeader {
 public:
  std::string_view type;
  std::optional<bool> fortran_order;
  std::optional<std::vector<size_t>> shape;

  static std::optional<NpyHeader> parse(std::string_view text) {
    NpyHeader header;
    header.rest_ = text;
    const bool whole = header.take("{") && header.items_until("}", [&] { return header.take_field(); });
    header.skip_space();
    return whole && header.rest_.empty() ? std::optional(header) : std::nullopt;
  }

 private:
  void skip_space() { rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size())); }

  bool take(std::string_view token) {
    skip_space();
    const bool found = rest_.starts_with(token);
    rest_.remove_prefix(found ? token.size() : 0);
    return found;
  }

  std::string_view take_quoted() {
    const char* quote = take("'") ? "'" : (take("\"") ? "\"" : nullptr);
    const size_t end = quote == nullptr ? std::string_view::npos : rest_.find(quote);
    if (end == std::string_view::npos) {
      return {};
    }
    const std::string_view text = rest_.substr(0, end);
    rest_.remove_prefix(end + 1);
    return text;
  }

  // Items are separated by commas, and one more may follow the last.
  template <typename TakeItem>
  bool items_until(std::string_view closer, TakeItem take_item) {
    while (!take(closer)) {
      if (!take_item()) {
        return false;
      }
      if (!take(",")) {
        return take(closer);
      }
    }
    return true;
  }

  bool take_extent(std::vector<size_t>& extents) {
    skip_space();
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), extents.emplace_back());
    rest_.remove_prefix(end - rest_.data());
    // Python 2 wrote its long integers so.
    take("L");
    return error == std::errc();
  }

  bool take_field() {
    const std::string_view key = take_quoted();
    if (!take(":")) {
      return false;
    }
    if (key == "descr") {
      type = take_quoted();
      return !type.empty();
    }
    if (key == "fortran_order") {
      fortran_order = take("True");
      return *fortran_order || take("False");
    }
    std::vector<size_t>& extents = shape.emplace();
    return key == "shape" && take("(") && items_until(")", [&] { return take_extent(extents); });
  }

  std::string_view rest_;
};

std::optional<Element> npy_element(std::string_view type) {
  if (type == "|u1" || type == "<u1" || type == ">u1" || type == "u1") {
    return Element::byte;
  }
  if (type == "<f4") {
    return Element::little_float;
  }
  return type == ">f4" ? std::optional(Element::big_float) : std::nullopt;
}

ParsedDescriptors parse_vecs(std::string_view bytes, Element element) {
  const size_t row_bytes = sizeof(uint32_t) + (kDimensions * size_of(element));
  for (size_t offset = 0; offset < bytes.size(); offset += row_bytes) {
    if (const auto dimensions = ByteReader(bytes.substr(offset)).read<uint32_t>(); dimensions != kDimensions) {
      return bad_request(
          fmt::format("vector {} has {} dimensions, not {}", offset / row_bytes, dimensions, kDimensions));
    }
  }
  if (bytes.size() % row_bytes != 0) {
    return bad_request("the last vector is cut short");
  }
  return read_matrix({bytes.substr(bytes.empty() ? 0 : sizeof(uint32_t)), element, bytes.size() / row_bytes, row_bytes,
                      size_of(element)});
}

}  // namespace

ParsedDescriptors parse_raw_descriptors(std::string_view bytes) {
  if (bytes.size() % kDimensions != 0) {
    return bad_request(
        fmt::format("{} bytes are not a whole number of {}-byte descriptors", bytes.size(), kDimensions));
  }
  if (std::optional<Failure> failure = check_count(bytes.size() / kDimensions)) {
    return *failure;
  }
  std::vector<vision::Descriptor> descriptors(bytes.size() / kDimensions);
  std::memcpy(descriptors.data(), bytes.data(), bytes.size());
  return descriptors;
}

bool looks_like_npy(std::string_view bytes) { return bytes.starts_with(kNpyMagic); }

ParsedDescriptors parse_npy(std::string_view bytes) {
  if (!looks_like_npy(bytes)) {
    return bad_request("this is not a .npy file; write it with numpy.save");
  }
  ByteReader reader(bytes.substr(kNpyMagic.size()));
  const auto major = reader.read<uint8_t>();
  reader.take(1);
  if (major < 1 || major > 3) {
    return bad_request(fmt::format(".npy version {} is not known; versions 1 to 3 are", major));
  }
  const size_t header_bytes = major == 1 ? reader.read<uint16_t>() : reader.read<uint32_t>();
  const std::optional<NpyHeader> header =
      header_bytes <= kMaxNpyHeaderBytes ? NpyHeader::parse(reader.take(header_bytes)) : std::nullopt;
  if (!header || !header->shape || !header->fortran_order || header->type.empty()) {
    return bad_request("the .npy header is damaged or cut short, or does not describe a plain array");
  }
  const std::optional<Element> element = npy_element(header->type);
  if (!element) {
    return bad_request(fmt::format("the array's type is '{:.16}'; convert it to uint8 or float32", header->type));
  }
  const std::vector<size_t>& shape = *header->shape;
  if (shape.size() != 2 || shape[1] != kDimensions) {
    return bad_request(fmt::format("the array's shape is ({:.80}); it must be (n, {})",
                                   fmt::format("{}", fmt::join(shape, ", ")), kDimensions));
  }
  const size_t rows = shape[0];
  if (std::optional<Failure> failure = check_count(rows)) {
    return *failure;
  }
  const size_t step = size_of(*element);
  if (const size_t expected = rows * kDimensions * step; reader.rest().size() != expected) {
    return bad_request(
        fmt::format("the array's shape needs {} bytes of data, but there are {}", expected, reader.rest().size()));
  }
  return read_matrix(*header->fortran_order ? Matrix{reader.rest(), *element, rows, step, rows * step}
                                            : Matrix{reader.rest(), *element, rows, kDimensions * step, step});
}

ParsedDescriptors parse_bvecs(std::string_view bytes) { return parse_vecs(bytes, Element::byte); }

ParsedDescriptors parse_fvecs(std::string_view bytes) { return parse_vecs(bytes, Element::little_float); }

}  // namespace mosaic::app
