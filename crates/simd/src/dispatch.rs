//! Running a kernel with the instructions that the CPU has.

/// Evaluates `kernel` with `simd` as the token of a [`Level`](fearless_simd::Level)'s instructions.
///
/// It does what `fearless_simd::dispatch!` does, but declares the compiled functions where it is used. A profile
/// then shows `Tile::generate::avx512`, and not one name for all kernels.
#[macro_export]
macro_rules! dispatch {
    ($level:expr, $simd:pat => $kernel:expr) => {{
        let level: $crate::Level = $level;
        #[cfg(target_arch = "x86_64")]
        let result = if let Some(token) = level.as_avx512() {
            $crate::with_features!(avx512, "adx,aes,avx512bitalg,avx512bw,avx512cd,avx512dq,avx512f,avx512ifma,\
                avx512vbmi,avx512vbmi2,avx512vl,avx512vnni,avx512vpopcntdq,bmi1,bmi2,cmpxchg16b,fma,fxsr,gfni,\
                lzcnt,movbe,pclmulqdq,popcnt,rdrand,rdseed,sha,vaes,vpclmulqdq,xsave,xsavec,xsaveopt,xsaves");
            let $simd = token;
            let kernel = $crate::once(#[inline(always)] || $kernel);
            #[expect(unsafe_code, reason = "the safe twin, `Simd::vectorize`, gives all kernels one name")]
            // SAFETY: the token proves that the CPU has these features.
            let result = unsafe { avx512(kernel) };
            result
        } else if let Some(token) = level.as_avx2() {
            $crate::with_features!(avx2, "avx2,bmi1,bmi2,cmpxchg16b,f16c,fma,fxsr,lzcnt,movbe,popcnt,xsave");
            let $simd = token;
            let kernel = $crate::once(#[inline(always)] || $kernel);
            #[expect(unsafe_code, reason = "the safe twin, `Simd::vectorize`, gives all kernels one name")]
            // SAFETY: the token proves that the CPU has these features.
            let result = unsafe { avx2(kernel) };
            result
        } else {
            let token = level.as_sse2().expect("every x86-64 CPU has SSE2");
            $crate::with_features!(sse2, "fxsr,sse2");
            let $simd = token;
            let kernel = $crate::once(#[inline(always)] || $kernel);
            #[expect(unsafe_code, reason = "the safe twin, `Simd::vectorize`, gives all kernels one name")]
            // SAFETY: the token proves that the CPU has these features.
            let result = unsafe { sse2(kernel) };
            result
        };
        #[cfg(not(target_arch = "x86_64"))]
        let result = ::fearless_simd::dispatch!(level, $simd => $kernel);
        result
    }};
}

/// Declares the function of one arm of [`dispatch!`], with the `features` that the library asks for before it makes that
/// arm's token.
///
/// Anyone can use this macro, with any features. So it must not make the call, which takes `unsafe`:
///
/// ```compile_fail,E0133
/// ranvier_simd::with_features!(avx512, "avx512f");
/// avx512(|| ());
/// ```
#[doc(hidden)]
#[macro_export]
macro_rules! with_features {
    ($name:ident, $features:literal) => {
        #[inline(never)]
        #[target_feature(enable = $features)]
        fn $name<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
    };
}

/// Gives a closure back. Only an argument can carry an attribute, and it has to be made outside the unsafe block.
#[doc(hidden)]
#[inline(always)]
pub fn once<R, F: FnOnce() -> R>(kernel: F) -> F {
    kernel
}
