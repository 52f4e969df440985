// What the extractor makes of a picture file.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

#include "vision/features.h"

namespace mosaic::vision {

// The largest picture that is held in memory, as an upload is. Files on disk may be larger.
inline constexpr size_t kMaxPictureBytes = size_t{256} << 20;

// Raise this whenever the features of some file change, since its image id changes with them. The extractor must still
// read files as every earlier version did, so that the commands can find the listings made then.
inline constexpr uint32_t kFeaturesVersion = 5;

inline constexpr std::string_view kJpegSignature = "\xFF\xD8";

// No processor has more that a decoder chooses from.
inline constexpr uint16_t kMostInstructionSets = 5;

// How a file is to be read.
struct Reading {
  enum class Purpose : uint32_t {
    identity,           // The features that are published, and give the id.
    search,             // With the views that the picture's looks call for.
    exhaustive_search,  // With every view.
  };

  // Counted from 1. Zero means the first page or frame that shows something.
  uint32_t page = 0;
  // Version 1 knows only the first page.
  uint16_t version = kFeaturesVersion;
  // Up to version 4, some files' features depended on the processor. This reads as one that lacks so many of this one's
  // sets of instructions. It is refused if the file's format is read alike by all, or if there are not so many.
  uint16_t instruction_sets_left_out = 0;
  Purpose purpose = Purpose::identity;
  // For searches only. REQUIRES: it lies within the picture.
  Region region = Region::whole();
};

struct Refusal {
  enum class Kind : uint8_t {
    unreadable = 1,  // A known format, but damaged or cut off: `bad_request`.
    too_large,       // Past the limit on bytes, pixels, memory or time: `too_large`.
    unsupported,     // Not one of the formats, or no extractor is installed: `unsupported_type`.
    no_features,     // Blank or nearly so: `no_features`.
    busy,            // The same picture may succeed later: `busy`.
  };

  Kind kind;
  // What is wrong and what to do, for the user.
  std::string message;
};

using Extraction = std::variant<Features, Refusal>;

// What `mosaic` sends to `mosaic-extract --serve`, with the two files attached. The reply is zero once the answer is
// written, or else the wait status of the process that read the picture. A peer may outlive its package and start a
// newer extractor, so the layouts of this and the answer must last.
struct ExtractionRequest {
  Reading reading;
  std::chrono::milliseconds cpu_time{};
};

struct ExtractionFiles {
  int picture = -1;
  int answer = -1;
};

// The exit code of an extractor that failed through no fault of the picture.
inline constexpr int kExtractorShortOfResources = 75;

// The extractor's answer to the program that started it: a Refusal::Kind and its message, or zero, the paging and
// the features.
inline constexpr size_t kExtractionHeaderBytes = 10;
std::string serialize_extraction(const Extraction& extraction);
// Accepts any bytes, since a hostile picture may have taken over the extractor.
Extraction parse_extraction(std::string_view bytes);

}  // namespace mosaic::vision
