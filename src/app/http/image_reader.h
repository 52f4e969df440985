// Turns a request's body into features, in whichever form it was sent.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "app/extraction/extraction_queue.h"
#include "app/http/parameters.h"
#include "runtime/real/process.h"
#include "search/image_id.h"

namespace mosaic::app {

Failure failure_of(vision::Refusal refusal);

// A region that is not one is passed over, for the search to refuse.
vision::Reading reading_for_search(uint32_t page, bool exhaustive, std::string_view region);

class ImageReader {
 public:
  explicit ImageReader(real::Process& process) : process_(process) {}

  // Fails with `unsupported_type` unless an image can have this type.
  static Outcome<BodyLimit> limit_for(std::string_view content_type);
  // A form's other fields are added to `parameters`, whose `page` chooses among a picture file's pages. A search's
  // picture file gets views, and is cut down to its `region`. With `unless_removed`, `former_ids` gets
  // the other ids that the last version of the features may have given the picture.
  Task<Outcome<vision::Features>> read(std::string content_type, std::string body, Parameters* parameters,
                                       bool for_search, double client_share, std::string tenant,
                                       std::set<search::ImageId>* former_ids);

  bool reads_pictures() const { return extraction_.available(); }

 private:
  Task<Outcome<vision::Features>> extract_with_former_ids(std::string picture, uint32_t page, double client_share,
                                                          std::string tenant, std::set<search::ImageId>* former_ids);
  Task<Outcome<vision::Features>> extract(std::string picture, vision::Reading reading, double client_share,
                                          std::string tenant);

  real::Process& process_;
  ExtractionQueue extraction_;
};

}  // namespace mosaic::app
