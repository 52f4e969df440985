// mosaic-extract-jpeg: `mosaic-extract --serve` for ordinary JPEGs alone. It starts and forks in a tenth of the time.
#include <unistd.h>

#include <cstdio>
#include <string_view>

#include "extractor/serve.h"

int main(int argc, char** argv) {
  const std::string_view argument = argc == 2 ? argv[1] : "";
  if (argument == "--serve") {
    return mosaic::extractor::serve(STDIN_FILENO, mosaic::extractor::jpeg_decoder());
  }
  if (argument == "--version") {
    std::printf("mosaic-extract-jpeg %s, features version %u\n", MOSAIC_VERSION, mosaic::vision::kFeaturesVersion);
    return 0;
  }
  std::fputs("mosaic runs this program to read JPEGs. To read a picture yourself, use mosaic-extract.\n", stderr);
  return 2;
}
