#pragma once

#include <memory>
#include <vector>

#include "dht/key.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

class ProofRun;
class Reads;

// Spares one request's reads their confirmations. Holders answer at once and state
// when their leases end, and this hears the juries, who know every end that a write has passed. No clock need have run.
// See journal/juries.md. It must not outlive the Reads.
class ReadProof {
 public:
  // Make it as soon as the request has begun, and no sooner. It begins the hearing.
  explicit ReadProof(Reads& reads);
  ReadProof(const ReadProof&) = delete;
  ReadProof& operator=(const ReadProof&) = delete;
  ~ReadProof();

  // Call it once, when the last read has ended. Returns the keys whose answers may lack an acknowledged write.
  Task<std::vector<Key>> doubts(Time deadline);

 private:
  friend class ReadSession;
  std::shared_ptr<ProofRun> run_;
};

}  // namespace mosaic::dht
