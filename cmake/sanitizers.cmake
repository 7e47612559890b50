# Builds with -DWEIR_SANITIZE. The scripts make them with Clang: see journal/ci-time.md.
add_compile_options(-fsanitize=${WEIR_SANITIZE} -fno-sanitize-recover=all -O1)
add_link_options(-fsanitize=${WEIR_SANITIZE})
# The sanitizers bring their own allocator.
add_compile_definitions(WEIR_SANITIZED)

if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  # GCC defines these by itself.
  if(WEIR_SANITIZE MATCHES address)
    add_compile_definitions(__SANITIZE_ADDRESS__)
  elseif(WEIR_SANITIZE MATCHES thread)
    add_compile_definitions(__SANITIZE_THREAD__)
  endif()
endif()
