// Turns a request's body into features, in whichever form it was sent.
#pragma once

#include <string>
#include <string_view>

#include "app/extraction/extraction_queue.h"
#include "app/http/parameters.h"
#include "runtime/real/process.h"

namespace mosaic::app {

Failure failure_of(vision::Refusal refusal);

class ImageReader {
 public:
  explicit ImageReader(real::Process& process) : process_(process) {}

  // Fails with `unsupported_type` unless an image can have this type.
  static Outcome<BodyLimit> limit_for(std::string_view content_type);
  // A form's other fields are added to `parameters`, whose `page` chooses among a picture file's pages.
  Task<Outcome<vision::Features>> read(std::string content_type, std::string body, Parameters* parameters);

  bool reads_pictures() const { return extraction_.available(); }

 private:
  Task<Outcome<vision::Features>> extract(std::string picture, vision::Reading reading);

  real::Process& process_;
  ExtractionQueue extraction_;
};

}  // namespace mosaic::app
