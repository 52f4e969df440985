#pragma once

namespace mosaic::real {

// The kernel reports a read error on a mapped file only as SIGBUS. After this call the process names the file on
// standard error before that signal ends it.
void explain_mapping_faults();

}  // namespace mosaic::real
