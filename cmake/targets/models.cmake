# Each model holds, and fails without any one of its rules. Larger sizes: docs/guarantees.md.
function(add_model_test name)
  add_test(NAME model_${name} COMMAND ${CMAKE_SOURCE_DIR}/tests/models/check ${ARGN})
endfunction()

add_model_test(voting_3 holds voting)
add_model_test(voting_4 holds voting -DVOTERS=4 -DFORGETFUL=2)
add_model_test(voting_4_unsaved holds voting -DVOTERS=4 -DFORGETFUL=2 -DUNSAVING=2)
add_model_test(voting_3_of_more holds voting -DUNANIMOUS=1 -DFORGETFUL=2)
add_model_test(leases holds leases)
add_model_test(confirming holds confirming)
add_model_test(succeeding holds succeeding)
add_model_test(filling holds filling -DEPOCHS=3)
add_model_test(returning holds filling -DEPOCHS=3 -DRETURNS=1)

add_model_test(without_RECOVERY_QUORUM breaks voting -DBROKEN=RECOVERY_QUORUM)
add_model_test(without_UNANIMITY breaks voting -DUNANIMOUS=1 -DFORGETFUL=2 -DBROKEN=UNANIMITY)
foreach(rule ONE_RESTARTED RUNS_KNOWN_BEFORE UNSAVED_ONLY_WITH_ALL ENOUGH_SAVED)
  add_model_test(without_${rule} breaks voting -DVOTERS=4 -DFORGETFUL=2 -DUNSAVING=2 -DBROKEN=${rule})
endforeach()
foreach(rule STOP_RENEWING RESTARTED_GRANT_NOTHING WAIT_FOR_PROMISE LEARNING_IS_A_PROMISE STARTING_IS_A_PROMISE
             COUNT_FROM_ASKING PROMISE_FROM_THAT_ASKING RESIGNING_ENDS_THE_LEASE RESIGNED_COUNT_NOTHING
             RESIGNING_IS_FOR_ONE_EPOCH)
  add_model_test(without_${rule} breaks leases -DBROKEN=${rule})
endforeach()
foreach(rule ASK_AFTER_THE_QUESTION ACCEPTED_VOUCH_NOT RESTARTED_VOUCH_NOT VOUCH_FOR_OWN_EPOCH MAJORITY_VOUCHES)
  add_model_test(without_${rule} breaks confirming -DBROKEN=${rule})
endforeach()
foreach(rule MAJORITIES_MEET LEARNED_STAND_NOT_BY)
  add_model_test(without_${rule} breaks succeeding -DBROKEN=${rule})
endforeach()
foreach(rule READ_SEVERAL_DISKS LIST_EVERY_SET LISTED_KEEP_DATA DISTRUST_RESTARTS ONE_EPOCH SOURCE_KNOWS_EPOCH)
  add_model_test(without_${rule} breaks filling -DBROKEN=${rule})
endforeach()
# SOURCE_HELD_THROUGHOUT needs four epochs and two minutes, and is left to be run by hand.
foreach(rule RETURN_AS_FILLING SAME_RUN_RETURNS RETURNER_HAS_SERVED RETURNER_KEPT_COPY SOURCE_FORGOT_NOTHING
             RECENT_SOURCE_KNOWS_EPOCH NAMES_ONLY_WHAT_IT_STORED)
  add_model_test(without_${rule} breaks filling -DEPOCHS=3 -DRETURNS=1 -DBROKEN=${rule})
endforeach()
