// Turns picture files into features in a child process, so that a decoder's crash or SIFT's memory never touches ours.
#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "vision/extraction.h"

namespace mosaic::app {

// `mosaic-extract` in the folder of the running program. It need not exist.
std::filesystem::path extractor_beside_this_program();

struct ExtractorOptions {
  // A program of this name with "-jpeg" at its end, if there is one, is asked first about JPEGs. It starts far sooner.
  std::filesystem::path program = extractor_beside_this_program();
  size_t memory_limit_mib = 1536;
  // Past this a picture is too large.
  std::chrono::milliseconds cpu_time_limit = std::chrono::seconds(60);
  // A picture that is not read by then has been paused or starved, and is answered `busy`.
  std::chrono::milliseconds longest_wait = std::chrono::seconds(90);
  // Asked a few times a second while a picture is read. If it is true, that one is answered `busy`.
  std::function<bool()> must_give_way = [] { return false; };
};

// Starts its process at the first picture and keeps it for the next, since starting costs as much as extracting. That
// process has each picture read by a new, confined child of its own.
// One thread at a time: for parallel work give each thread its own.
class Extractor {
 public:
  explicit Extractor(ExtractorOptions options = {});
  ~Extractor();
  Extractor(const Extractor&) = delete;
  Extractor& operator=(const Extractor&) = delete;

  // Blocks for at most the longest wait.
  vision::Extraction extract(std::string_view picture, vision::Reading reading = {});
  // The same without reading the file into memory, so vision::kMaxPictureBytes does not apply.
  vision::Extraction extract_file(const std::filesystem::path& path, vision::Reading reading = {});

 private:
  class Process;

  vision::Extraction extract_open_file(int file, vision::Reading reading);
  vision::Extraction ask(const std::filesystem::path& program, std::unique_ptr<Process>& process, int file,
                         vision::Reading reading) const;

  ExtractorOptions options_;
  std::unique_ptr<Process> process_;
  std::unique_ptr<Process> jpeg_process_;
  std::unique_ptr<Process> former_process_;
};

}  // namespace mosaic::app
