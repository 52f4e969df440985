// A file's former id may be another file's present one. Above all, that of a cut-out PSD is the whole photograph's.
#pragma once

#include "app/client/input_files.h"
#include "app/client/sync/holdings.h"

namespace mosaic::app::client::sync {

// Whether a listing of that name, under a former id of the file, may have been made from it.
bool name_fits_former_listing(const std::string& name, const InputFile& file);

// The same for an entry with its note. In doubt a removal is the file's, and a listing of a PSD is not.
bool may_be_former_listing(const Entry& entry, const InputFile& file, NameTag name);

}  // namespace mosaic::app::client::sync
