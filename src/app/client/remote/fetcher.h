// Keeps what a sync needs of pictures on the web in the user's cache: their features, or the whole file if it has
// further pages or former ids.
#pragma once

#include "app/client/input_files.h"
#include "app/client/remote/download.h"
#include "app/client/remote/fetch_cache.h"

namespace mosaic::app::client {

// Thread-safe.
class Fetcher {
 public:
  Fetcher(FetchCache& cache, bool trusts_cache) : cache_(cache), trusts_cache_(trusts_cache) {}

  // Sets `copy` and `original` of `input` to what the URL has now. Throws Rejected.
  void refresh(InputFile& input, const Link& link, ExtractorPool& extractors) const;

 private:
  FetchCache& cache_;
  bool trusts_cache_;
};

}  // namespace mosaic::app::client
