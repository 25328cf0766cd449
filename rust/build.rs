//! Links the static C library. A packaged crate has it inside, and a checkout builds it.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

const GIVEN: &str = "DRIFTWAY_AUDIT_LIB_DIR";

fn run(command: &mut Command) {
    let status = command.status().unwrap_or_else(|error| panic!("{command:?} cannot be run: {error}"));
    assert!(status.success(), "{command:?} failed. It needs the packages in packaging/debian-packages.txt");
}

fn built_from(source: &Path) -> PathBuf {
    let folder = PathBuf::from(env::var_os("OUT_DIR").unwrap());
    println!("cargo::rerun-if-changed=../src\ncargo::rerun-if-changed=../frozen");
    run(Command::new("cmake").args(["-G", "Ninja", "-S"]).arg(source).arg("-B").arg(&folder));
    run(Command::new("cmake").arg("--build").arg(&folder).arg("--parallel").arg(env::var("NUM_JOBS").unwrap()));
    folder
}

fn main() {
    let (root, target) = (env::current_dir().unwrap(), env::var("TARGET").unwrap());
    let (packaged, source) = (root.join("lib").join(&target), root.join("../src/capi/static"));
    println!("cargo::rerun-if-env-changed={GIVEN}");
    let folder = match env::var_os(GIVEN) {
        Some(given) => given.into(),
        None if packaged.is_dir() => packaged,
        None if source.is_dir() && env::var("HOST").unwrap() == target => built_from(&source),
        None => panic!("build libdriftway-audit.a for {target}, and name its folder in {GIVEN}"),
    };
    println!("cargo::rustc-link-search=native={}", folder.display());
    println!("cargo::rustc-link-lib=static=driftway-audit\ncargo::rustc-link-lib=stdc++");
}
