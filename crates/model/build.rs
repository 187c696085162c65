//! The files in `neuron-models` and `synapse-models` are built into the library, so a new one has to trigger a build.

fn main() {
    println!("cargo::rerun-if-changed=neuron-models");
    println!("cargo::rerun-if-changed=synapse-models");
}
