add_module(MODULES common/clock common/formats router/capture PACKAGES libbpf libxxhash)

# bpf_objects.cc embeds the compiled eBPF objects. Their map definitions need -g.
find_program(BPF_COMPILER clang REQUIRED)
file(GLOB bpf_headers CONFIGURE_DEPENDS *.bpf.h)
set(digest_directory ${PROJECT_BINARY_DIR}/generated/router/live)
file(MAKE_DIRECTORY ${digest_directory})
foreach(name capture port_counters)
  set(bpf_object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  list(APPEND bpf_objects ${bpf_object})
  add_custom_command(
    OUTPUT ${bpf_object}
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -fno-strict-aliasing
            -DHOST_${CMAKE_SYSTEM_PROCESSOR}
            -I ${PROJECT_SOURCE_DIR}/src
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c -o ${bpf_object}
    COMMAND sh -c "echo // $(sha256sum <${name}.bpf.o) >'${digest_directory}/${name}.digest.h'"
    BYPRODUCTS ${digest_directory}/${name}.digest.h
    VERBATIM
    DEPENDS ${name}.bpf.c capture_record.h port_counter_maps.h ${bpf_headers})
endforeach()
set_source_files_properties(
  bpf_objects.cc PROPERTIES OBJECT_DEPENDS "${bpf_objects}"
                            COMPILE_DEFINITIONS BPF_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
