driftway_library(rule driftway_audit driftway_locate)

file(GLOB weights CONFIGURE_DEPENDS weights/*.bin)
file(SIZE ${weights} size)
target_compile_definitions(driftway_rule PRIVATE DRIFTWAY_WEIGHTS_FILE="${weights}" DRIFTWAY_WEIGHTS_SIZE=${size})

if(NOT DRIFTWAY_SANITIZE)
  target_compile_options(driftway_rule PRIVATE -O3)  # Below this g++ makes little vector code.
endif()
