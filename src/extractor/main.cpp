// mosaic-extract: picture files in, features out.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string_view>
#include <system_error>

#include "extractor/extract.h"
#include "extractor/serve.h"
#include "vision/features_format.h"

namespace mosaic::extractor {
namespace {

constexpr std::string_view kUsage = R"(Usage: mosaic-extract [--search] [--page N] PICTURE > FEATURES

Writes the features of a JPEG, PNG, TIFF, WebP, GIF, BMP, HEIC, AVIF, JPEG 2000, JPEG XL, PSD or raw picture,
which a peer accepts as application/x-mosaic-features. PICTURE may be - for standard input.

  --search   add the views that find a picture in a collage, a negative or a deep crop, and no thumbnail
  --page N   read that page or frame, counted from 1, instead of the first that shows something
  --version  print the versions of the program and of its features
  --serve    answer the mosaic program, over a socket on standard input
)";

int fail(std::string_view subject, std::string_view message) {
  fmt::print(stderr, "mosaic-extract: {}: {}\n", subject, message);
  return 1;
}

int extract_to_standard_output(const std::string& path, vision::Reading reading) {
  if (isatty(STDOUT_FILENO) != 0) {
    return fail("standard output", "features are binary; redirect them to a file");
  }
  const int file = path == "-" ? STDIN_FILENO : open(path.c_str(), O_RDONLY);
  if (file < 0) {
    return fail(path, std::generic_category().message(errno));
  }
  const vision::Extraction extraction = extract(file, all_decoders(), reading);
  if (const auto* refusal = std::get_if<vision::Refusal>(&extraction)) {
    return fail(path, refusal->message);
  }
  const auto& features = std::get<vision::Features>(extraction);
  if (reading.page == 0 && features.paging.pages > 1) {
    fmt::print(stderr, "mosaic-extract: {}: this is page {} of {}; --page chooses another\n", path,
               features.paging.page, features.paging.pages);
  }
  const std::string bytes = vision::serialize_features(features);
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size() || std::fflush(stdout) != 0) {
    return fail("standard output", std::generic_category().message(errno));
  }
  return 0;
}

int run(std::span<char* const> arguments) {
  vision::Reading reading;
  if (!arguments.empty() && std::string_view(arguments[0]) == "--search") {
    reading.purpose = vision::Reading::Purpose::search;
    arguments = arguments.subspan(1);
  }
  if (arguments.size() == 3 && std::string_view(arguments[0]) == "--page") {
    const std::string_view number = arguments[1];
    if (std::from_chars(number.begin(), number.end(), reading.page).ptr == number.end() && reading.page > 0) {
      arguments = arguments.subspan(2);
    }
  }
  const std::string argument = arguments.size() == 1 ? arguments[0] : "";
  if (argument == "--serve") {
    return serve(STDIN_FILENO, all_decoders());
  }
  if (argument == "--version") {
    fmt::print("mosaic-extract {}, features version {}\n", MOSAIC_VERSION, vision::kFeaturesVersion);
    return 0;
  }
  if (argument == "--help" || argument == "-h") {
    fmt::print("{}", kUsage);
    return 0;
  }
  if (argument.empty() || argument.starts_with("--")) {
    fmt::print(stderr, "{}", kUsage);
    return 2;
  }
  // What libraries and sanitizers do at an ordinary exit is not allowed to a confined process.
  std::_Exit(extract_to_standard_output(argument, reading));
}

}  // namespace
}  // namespace mosaic::extractor

int main(int argc, char** argv) {
  try {
    return mosaic::extractor::run(std::span(argv, argc).subspan(1));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "mosaic-extract: %s\n", error.what());
    return 1;
  }
}
